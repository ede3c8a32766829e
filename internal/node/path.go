package node

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Flag is the name of the flag that makes an engine's program a node. Its value is a Path, and ends the command line.
const Flag = "node"

// Path names one node for good, and begins the name of each of its files. Those lie beside the witnesses, where no server sees them.
type Path string

// No replica's name, and so no witness's, begins with a dot.
const pathPrefix = ".node-"

// NewPath returns a Path in a directory of witnesses.
func NewPath(dir string) Path { return Path(filepath.Join(dir, pathPrefix+rand.Text()[:12])) }

func (p Path) socket() string    { return string(p) + ".sock" }
func (p Path) keyFile() string   { return string(p) + ".key" }
func (p Path) crashFile() string { return string(p) + ".crash" }

// crowdFile is made anew whenever the node's guards have had to wait long for a processor.
func (p Path) crowdFile() string { return string(p) + ".crowded" }

// RunsAs reports whether a process is this node.
func (p Path) RunsAs(pid int) bool {
	command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // One that has ended has none.
	return bytes.HasSuffix(command, []byte("\x00--"+Flag+"\x00"+p+"\x00"))
}

// Crowded reports whether the node's guards have lately waited long behind each other, which the kernel's counts do not show.
func (p Path) Crowded() bool {
	const lately = 2 * time.Second
	text, _ := os.ReadFile(p.crowdFile()) // Most nodes have none.
	at, err := strconv.ParseInt(string(text), 10, 64)
	return err == nil && SinceBoot()-time.Duration(at) < lately
}

func (p Path) noteCrowd() {
	// It is written in place, so that a reader never finds it empty. A failure only hides the crowd.
	if file, err := os.OpenFile(p.crowdFile(), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = fmt.Fprintf(file, "%020d", SinceBoot())
		_ = file.Close()
	}
}

// crash returns the runtime's first line about the node's crash, and the replica whose goroutine it was. Either may be empty.
func (p Path) crash() (words, culprit string) {
	text, _ := os.ReadFile(p.crashFile()) // A node that was killed has written nothing.
	words, _, _ = strings.Cut(string(text), "\n")
	first := regexp.MustCompile(`(?m)^goroutine [1-9].*$`).Find(text)
	if label := regexp.MustCompile(`"?` + labelKey + `"?: ?"?([^" ,}]+)`).FindSubmatch(first); label != nil {
		culprit = string(label[1])
	}
	return words, culprit
}

func (p Path) remove() {
	for _, name := range []string{p.socket(), p.keyFile(), p.crowdFile(), p.crashFile()} {
		_ = os.Remove(name) // It may never have been made.
	}
}

// Sweep removes the files of the nodes in a directory that ended so long ago that their strikes no longer count.
func Sweep(dir string) {
	keys, _ := filepath.Glob(filepath.Join(dir, pathPrefix+"*.key")) // What is missed only takes a little memory.
	for _, key := range keys {
		p := Path(strings.TrimSuffix(key, ".key"))
		if crash, err := os.Stat(p.crashFile()); err == nil && time.Since(crash.ModTime()) > strikesLast && p.refuses() {
			p.remove()
		}
	}
}
