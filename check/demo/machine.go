package demo

import (
	_ "embed"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

//go:embed shim/machine.c
var shimSource []byte

// machines emulates the disks and wall clocks under the nodes, with the help of
// a library that each node preloads (shim/machine.c).
type machines struct {
	// library is the compiled shim, and dir a folder in memory with a subfolder for each node.
	library, dir string
}

// control is the position of a field in the shim's `struct controls`.
type control int64

const (
	clockOffsetSeconds control = iota
	holdSyncsFrom
	diskFull
	bytesLeft
	copyOnWrite
	refusedWrites
	lostNanoseconds
	clockOffsetNanoseconds
)

// newMachines compiles the shim into the file library, which needs a C compiler.
func newMachines(library string) (*machines, error) {
	source := library + ".c"
	if err := os.WriteFile(source, shimSource, 0o644); err != nil {
		return nil, err
	}
	if err := run("cc", "-O2", "-w", "-shared", "-fPIC", "-o", library, source, "-ldl"); err != nil {
		return nil, err
	}
	library, err := filepath.Abs(library)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("/dev/shm", "quorate-check-")
	return &machines{library, dir}, err
}

// environment makes the nodes that a process starts run on these machines.
func (m *machines) environment() []string {
	return []string{"LD_PRELOAD=" + m.library, "QUORATE_CHECK_MACHINES=" + m.dir}
}

// set changes a control, with effect at once. It fails if the node has never loaded the shim.
func (m *machines) set(node Node, which control, value int64) error {
	file, err := os.OpenFile(filepath.Join(m.dir, node.Name, "controls"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(value)), 8*int64(which))
	return errors.Join(err, file.Close())
}

// get reads a control.
func (m *machines) get(node Node, which control) (value int64, err error) {
	controls, err := os.ReadFile(filepath.Join(m.dir, node.Name, "controls"))
	if err == nil {
		_, err = binary.Decode(controls[8*which:], binary.NativeEndian, &value)
	}
	return value, err
}

// settle counts everything that a stopped node has written as being on its disk.
func (m *machines) settle(node Node) error {
	lists, err := filepath.Glob(filepath.Join(m.dir, node.Name, "[0-9]*"))
	for _, list := range lists {
		err = errors.Join(err, os.Remove(list))
	}
	return err
}

// unsyncedWrite is a write that no sync has confirmed.
type unsyncedWrite struct {
	offset, length int64
	// overwritten is what was there before. It is shorter than length if the file grew.
	overwritten []byte
}

// unsynced returns the unsynced writes to one of a node's files, oldest first.
func (m *machines) unsynced(node Node, file fs.FileInfo) ([]unsyncedWrite, error) {
	list, err := os.ReadFile(filepath.Join(m.dir, node.Name, inode(file)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var writes []unsyncedWrite
	for {
		var head struct{ Offset, Length, Overwritten int64 }
		size, short := binary.Decode(list, binary.NativeEndian, &head)
		if short != nil || head.Overwritten > int64(len(list)-size) {
			return writes, err // A kill may have cut the last note short, before its write began.
		}
		writes = append(writes, unsyncedWrite{head.Offset, head.Length, list[size:][:head.Overwritten]})
		list = list[size+int(head.Overwritten):]
	}
}

// losePower tears the unsynced writes of a node that has been killed, and returns the names of the files that had any.
func (m *machines) losePower(node Node, random *rand.Rand) (torn []string, err error) {
	files, err := filesIn(node.Data)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		writes, err := m.unsynced(node, file)
		if err == nil && len(writes) > 0 {
			torn = append(torn, file.Name())
			err = rewrite(file.path, func(data []byte) []byte { return tear(data, writes, random) })
		}
		if err != nil {
			return torn, err
		}
	}
	if random.IntN(2) == 0 {
		for _, file := range m.unsyncedNames(node, files) {
			torn = append(torn, file.Name()+" (lost whole)")
			err = errors.Join(err, os.Remove(file.path))
		}
	}
	return torn, errors.Join(err, m.settle(node))
}

// unsyncedNames returns the files that were made after their folder was last synced. It returns
// none if a synced name has since been renamed or deleted, because that cannot be undone here, and
// file systems keep such changes in order.
func (m *machines) unsyncedNames(node Node, files []file) (unsynced []file) {
	folders := map[string][]file{}
	for _, f := range files {
		folders[filepath.Dir(f.path)] = append(folders[filepath.Dir(f.path)], f)
	}
	for path, files := range folders {
		folder, err := os.Stat(path)
		if err != nil {
			continue
		}
		list, err := os.ReadFile(filepath.Join(m.dir, node.Name, inode(folder)+".names"))
		if err != nil {
			continue // Nothing is known about this folder.
		}
		synced := slices.Collect(strings.Lines(string(list)))
		made := slices.DeleteFunc(slices.Clone(files), func(f file) bool { return slices.Contains(synced, inode(f)+" "+f.Name()+"\n") })
		if len(files)-len(made) < len(synced) {
			return nil
		}
		unsynced = append(unsynced, made...)
	}
	return unsynced
}

func inode(file fs.FileInfo) string { return strconv.FormatUint(file.Sys().(*syscall.Stat_t).Ino, 10) }

// tear returns what a power cut may leave of a file. Each block holds either its new or its
// synced contents, in which bytes beyond the synced length are zero. The length is anything
// from the synced one to the new one.
func tear(data []byte, writes []unsyncedWrite, random *rand.Rand) []byte {
	synced, syncedLength := slices.Clone(data), len(data)
	for _, write := range slices.Backward(writes) {
		start, end := min(int(write.offset), len(data)), min(int(write.offset+write.length), len(data))
		kept := start + copy(synced[start:end], write.overwritten)
		clear(synced[kept:end])
		// Only the file's tail can be cut off, so this holds for a run of writes that each made it longer.
		if kept < end && end >= syncedLength {
			syncedLength = min(syncedLength, kept)
		}
	}
	block, lostShare := pick(random, []int{512, 4096}), pick(random, []float64{0, 0.1, 0.5, 1})
	for start := 0; start < len(data); start += block {
		if random.Float64() < lostShare {
			copy(data[start:min(start+block, len(data))], synced[start:])
		}
	}
	return data[:pick(random, []int{len(data), len(data), syncedLength, syncedLength + random.IntN(len(data)-syncedLength+1)})]
}
