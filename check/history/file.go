package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

const (
	format  = "quorate-history"
	version = 1
)

// header is a file's first line. Each further line is an Op, in any order.
type header struct {
	Format    string `json:"format"`
	Version   int    `json:"version"`
	Preloaded bool   `json:"preloaded"`
}

// File is a history as it is kept on disk.
type File struct {
	// Preloaded says that cells start with unknown values, instead of absent.
	Preloaded bool
	Groups    map[string][]*Op
}

// Save writes the operations of groups that started empty.
func Save(path string, ops []*Op) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(file)
	lines := json.NewEncoder(buffer)
	err = lines.Encode(header{Format: format, Version: version})
	for _, op := range ops {
		err = errors.Join(err, lines.Encode(op))
	}
	return errors.Join(err, buffer.Flush(), file.Close())
}

// Load reads a history. Unknown fields are errors: a misspelt one would
// otherwise go unchecked, and pass.
func Load(path string) (File, error) {
	file, err := os.Open(path)
	if err != nil {
		return File{}, err
	}
	defer file.Close()
	lines := json.NewDecoder(bufio.NewReader(file))
	lines.DisallowUnknownFields()
	var head header
	if err := lines.Decode(&head); err != nil || head.Format != format || head.Version != version {
		return File{}, fmt.Errorf("%s does not start like version %d of a %s", path, version, format)
	}
	loaded := File{Preloaded: head.Preloaded, Groups: map[string][]*Op{}}
	for line := 2; ; line++ {
		op := new(Op)
		err := lines.Decode(op)
		if err == io.EOF {
			return loaded, nil
		}
		if err == nil {
			err = op.validate()
		}
		if err != nil {
			return File{}, fmt.Errorf("%s, line %d: %w", path, line, err)
		}
		loaded.Groups[op.Group] = append(loaded.Groups[op.Group], op)
	}
}

func (op *Op) validate() error {
	if op.Kind != Read && op.Kind != Snapshot && op.Kind != Write && op.Kind != Probe {
		return fmt.Errorf("unknown kind %q", op.Kind)
	}
	for _, answer := range op.Answers {
		if answer.At < op.Call {
			return errors.New("an answer comes before its call")
		}
	}
	return nil
}
