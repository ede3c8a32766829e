package cpu

import (
	"bytes"
	"strconv"

	"golang.org/x/sys/unix"
)

// Every guard and host reads the kernel's small files all the time. Packages os and fmt take about three times as long over each.

// headBytes is as much of most of those files as is needed.
const headBytes = 128

// beginning reads the start of one of the kernel's files into space, or nothing if that has gone.
func beginning(path string, space []byte) []byte {
	file, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	n, _ := unix.Read(file, space)
	_ = unix.Close(file) // it was only read
	return space[:max(n, 0)]
}

// readAll opens a file or a directory, and gives take each piece that read brings.
func readAll(path string, read func(int, []byte) (int, error), take func(piece []byte)) error {
	file, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(file) // it is only read
	for space := make([]byte, 1<<10); ; {
		n, err := read(file, space)
		if n <= 0 {
			return err
		}
		take(space[:n])
	}
}

// numbers fills values from the words of text, after skipping some. What is missing or is no number is zero.
func numbers(text []byte, skip int, values ...*int64) {
	for word := range bytes.FieldsSeq(text) {
		if len(values) == 0 {
			return
		}
		if skip--; skip < 0 {
			*values[0], _ = strconv.ParseInt(string(word), 10, 64)
			values = values[1:]
		}
	}
}

// afterName returns what follows the program's name in a stat file, beginning with the state. That name may hold any character.
func afterName(stat []byte) []byte { return bytes.TrimSpace(stat[bytes.LastIndexByte(stat, ')')+1:]) }

func processDir(pid int) string { return "/proc/" + strconv.Itoa(pid) }

func threadDir(pid, id int) string { return processDir(pid) + "/task/" + strconv.Itoa(id) }

// threads lists a process's threads. One that has gone has none.
func threads(pid int) (ids []int) {
	_ = readAll(processDir(pid)+"/task", unix.ReadDirent, func(entries []byte) {
		_, _, names := unix.ParseDirent(entries, -1, nil)
		for _, name := range names {
			id, _ := strconv.Atoi(name) // the kernel's
			ids = append(ids, id)
		}
	})
	return ids
}
