package demo

import (
	"bytes"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// bench is a machine without a node. Its Python programs pass for the node, by their arguments.
type bench struct {
	*testing.T
	*machines
	node Node
}

func newBench(t *testing.T) bench {
	home, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	machines, err := newMachines(filepath.Join(home, "machine.so"))
	if err != nil {
		t.Skipf("this needs a C compiler and /dev/shm: %v", err)
	}
	t.Cleanup(func() { os.RemoveAll(machines.dir) })
	b := bench{t, machines, Node{Name: filepath.Base(home), Data: filepath.Join(home, "data"), Config: filepath.Join(home, "node.toml")}}
	b.must(os.Mkdir(b.node.Data, 0o755))
	b.must(os.WriteFile(b.node.Config, nil, 0o644))
	b.python("pass")
	return b
}

func (b bench) must(err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

// python runs a program in which f is an open file in the data folder, and returns its output.
func (b bench) python(program string) string {
	command := exec.Command("python3", "-IS", "-c", "import os, time\nf = os.open('file', os.O_RDWR | os.O_CREAT)\n"+program, "--config", b.node.Config)
	command.Dir, command.Env = b.node.Data, append(os.Environ(), b.environment()...)
	text, _ := command.CombinedOutput()
	return strings.TrimSpace(string(text))
}

func (b bench) file() []byte {
	data, err := os.ReadFile(filepath.Join(b.node.Data, "file"))
	b.must(err)
	return data
}

func TestAPowerCutTearsOnlyWhatWasNotSynced(t *testing.T) {
	b := newBench(t)
	seen := map[string]bool{}
	for seed := range uint64(40) {
		b.must(os.Remove(filepath.Join(b.node.Data, "file")))
		b.python("os.write(f, b'a' * 5000); os.fdatasync(f); os.pwrite(f, b'b' * 10, 0); os.write(f, b'c' * 9000); os.write(f, b'c' * 9000)")
		_, err := b.losePower(b.node, rand.New(rand.NewPCG(seed, 0)))
		b.must(err)
		data := b.file()
		if len(data) < 5000 || bytes.Count(data[10:5000], []byte("a")) != 4990 || bytes.Contains(data[:10], []byte{0}) {
			t.Fatalf("seed %d lost synced bytes", seed)
		}
		seen["a short file"] = seen["a short file"] || len(data) < 23000
		seen["a hole"] = seen["a hole"] || bytes.Contains(data, []byte("\x00c"))
		seen["an overwrite that was undone"] = seen["an overwrite that was undone"] || data[0] == 'a'
	}
	for outcome, happened := range seen {
		if !happened {
			t.Errorf("no power cut left %s", outcome)
		}
	}
}

func TestAPowerCutMayLoseOnlyFilesThatTheirFolderWasNotSyncedWith(t *testing.T) {
	b := newBench(t)
	b.python("os.fsync(os.open('.', os.O_RDONLY)); os.fsync(os.open('later', os.O_CREAT))")
	files, err := filesIn(b.node.Data)
	b.must(err)
	if unsynced := b.unsyncedNames(b.node, files); len(unsynced) != 1 || unsynced[0].Name() != "later" {
		t.Errorf("these count as unsynced: %v", unsynced)
	}
}

func TestAFullDiskTakesPartOfAWriteAndThenNothing(t *testing.T) {
	b := newBench(t)
	b.must(b.set(b.node, bytesLeft, 7))
	b.must(b.set(b.node, diskFull, 1))
	if said := b.python("os.write(f, b'a' * 100); os.write(f, b'a')"); !strings.Contains(said, "No space left") || len(b.file()) != 7 {
		t.Errorf("the file has %d bytes, and the program said %q", len(b.file()), said)
	}
}

func TestAFullDiskRefusesOverwritesOnlyIfItCopiesOnWrite(t *testing.T) {
	b := newBench(t)
	b.python("os.write(f, b'a' * 100)")
	b.must(b.set(b.node, diskFull, 1))
	if said := b.python("os.write(f, b'b' * 100)"); said != "" {
		t.Errorf("an overwrite in place failed: %s", said)
	}
	b.must(b.set(b.node, copyOnWrite, 1))
	said := b.python("os.write(f, b'c' * 100)")
	refused, err := b.get(b.node, refusedWrites)
	if !strings.Contains(said, "No space left") || b.file()[0] != 'b' || refused != 1 {
		t.Errorf("%d writes were refused (%v), and the program said %q", refused, err, said)
	}
}

func TestAWrongClockShowsTheOffset(t *testing.T) {
	b := newBench(t)
	b.must(b.set(b.node, clockOffsetSeconds, -1e6))
	shown, err := time.ParseDuration(b.python("print(time.time())") + "s")
	b.must(err)
	if behind := time.Since(time.Unix(0, int64(shown))).Seconds(); behind < 1e6-1 || behind > 1e6+600 {
		t.Errorf("the clock is %.0f s behind", behind)
	}
}
