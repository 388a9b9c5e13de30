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

func TestEveryMistakeNamesItsTests(t *testing.T) {
	checkNamesIn(t, "../docs/mistakes.md", "| What you do | Shown by |\n|---|---|---|---|\n")
}

// checkNamesIn fails unless the last cell in each row of the tables with that head names tests, and all of them exist.
func checkNamesIn(t *testing.T, document, head string) {
	text, err := os.ReadFile(document)
	if err != nil {
		t.Fatal(err)
	}
	var rows []string
	for _, rest := range strings.Split(string(text), head)[1:] {
		table, _, _ := strings.Cut(rest, "\n\n")
		rows = append(rows, strings.Split(strings.TrimSpace(table), "\n")...)
	}
	if len(rows) == 0 {
		t.Fatalf("%s has no such table", document)
	}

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

	for _, row := range rows {
		lastCell := row[strings.LastIndex(row, " | ")+1:]
		names := regexp.MustCompile("`(\\w+)`").FindAllStringSubmatch(lastCell, -1)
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
