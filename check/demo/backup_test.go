package demo

import "testing"

func TestAGapInTheBackupFailsTheRun(t *testing.T) {
	for said, passes := range map[string]bool{
		`{"files":3,"gaps":[]}`: true,
		`{"files":3,"gaps":[["2027-01-08T14:05:00Z","2027-01-08T14:05:03Z"]]}`: false,
	} {
		if err := checkGaps([]byte(said)); (err == nil) != passes {
			t.Errorf("%s gives %v", said, err)
		}
	}
}
