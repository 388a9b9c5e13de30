package judge

import "testing"

func TestACopyMustEqualTheExport(t *testing.T) {
	const (
		written = `{"group":"a","entity":{"key":1,"n":1}}` + "\n"
		export  = `{"key":1,"n":1}` + "\n"
	)
	for _, test := range []struct {
		feed, export string
		isRight      bool
	}{
		{written + `{"group":"a","res`, export, true},
		{written + `{"group":"a","deleted":1}` + "\n", "", true},
		{written + `{"group":"a","reset":true}` + "\n", "", true},
		{written + `{"group":"b","reset":true}` + "\n", "", false},
		{written, `{"key":1,"n":2}` + "\n", false},
		{"", export, false},
	} {
		var held Copy
		if err := held.Apply([]byte(test.feed)); err != nil {
			t.Fatal(err)
		}
		if violation := held.Compare([]byte(test.export)); (violation == nil) != test.isRight {
			t.Errorf("%+v: %v", test, violation)
		}
	}
}
