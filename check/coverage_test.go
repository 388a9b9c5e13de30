package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The guarantees excuse each gap in the check by naming a test. A name that has gone would leave the gap open unseen.
func TestEveryTestThatTheGuaranteesNameExists(t *testing.T) {
	checkNamesIn(t, "../docs/guarantees.md", "| The check does not | These tests do |\n|---|---|\n")
}

func TestEveryAuditedFaultStillHasItsTests(t *testing.T) {
	checkNamesIn(t, "../docs/testing.md", "| Fault | What happened | Tests |\n|---|---|---|\n")
}

// checkNamesIn fails unless each row of the table with that head names tests, and all of them exist.
func checkNamesIn(t *testing.T, document, head string) {
	text, err := os.ReadFile(document)
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(text), head)
	table, _, _ = strings.Cut(table, "\n\n")

	exists := map[string]bool{}
	rustTest := regexp.MustCompile(`#\[(?:tokio::)?test.*\s+(?:#\[.*\s+)*(?:async )?fn (\w+)`)
	err = filepath.WalkDir("../crates", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if strings.Contains(path, "/tests/scripts/") {
			exists[entry.Name()] = true
		}
		source, err := os.ReadFile(path)
		for _, match := range rustTest.FindAllSubmatch(source, -1) {
			exists[string(match[1])] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}

	for row := range strings.SplitSeq(table, "\n") {
		names := regexp.MustCompile("`(\\w+)`").FindAllStringSubmatch(row, -1)
		if len(names) == 0 {
			t.Errorf("this row names no test: %q", row)
		}
		for _, name := range names {
			if !exists[name[1]] {
				t.Errorf("no test or script is named %s", name[1])
			}
		}
	}
}
