package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// coverage.tsv excuses each gap in the check by naming a test. A name that has gone would leave the gap open unseen.
func TestEveryCaseThatTheCheckLeavesOutHasItsTests(t *testing.T) {
	text, err := os.ReadFile("coverage.tsv")
	if err != nil {
		t.Fatal(err)
	}
	rows := regexp.MustCompile(`(?m)^[^#\n].*`).FindAllString(string(text), -1)
	if len(rows) == 0 {
		t.Fatal("coverage.tsv has no cases")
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
		_, tests, _ := strings.Cut(row, "\t")
		names := strings.Fields(tests)
		if len(names) == 0 {
			t.Errorf("this row names no test: %q", row)
		}
		for _, name := range names {
			if !exists[name] {
				t.Errorf("no test or script is named %s", name)
			}
		}
	}
}
