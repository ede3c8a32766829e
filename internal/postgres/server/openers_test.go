package server

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/postgres/wal"
)

// watchedSegment is a table's file, whose server is a shell with one child.
type watchedSegment struct {
	t       *testing.T
	page    wal.Page
	path    string
	files   *Files
	openers *Openers
	// child has the server's child run a command.
	child func(command string)
}

func newWatchedSegment(t *testing.T) *watchedSegment {
	s := &watchedSegment{t: t, page: wal.Page{File: wal.File{Space: defaultSpace, Database: 5, Number: 7}}, files: &Files{root: t.TempDir(), segmentPages: wal.SegmentPages}}
	s.path = filepath.Join(s.files.root, s.files.Name(s.page))
	cmd := exec.Command("sh", "-c", "sh -s; exit")
	in, err := cmd.StdinPipe()
	s.check(err)
	out, err := cmd.StdoutPipe()
	s.check(err, cmd.Start())
	t.Cleanup(func() { s.check(in.Close(), cmd.Wait()) })
	answers := bufio.NewReader(out)
	s.child = func(command string) {
		_, sent := fmt.Fprintf(in, "%s; echo\n", command)
		_, err := answers.ReadString('\n')
		s.check(sent, err)
	}
	s.check(os.MkdirAll(filepath.Dir(s.path), 0o700), os.WriteFile(s.path, make([]byte, 8*PageSize), 0o600), os.WriteFile(s.path+mapFork, make([]byte, PageSize), 0o600))
	s.child("exec 3<>" + s.path)
	s.openers = s.files.NewOpeners(&Process{cmd: cmd})
	t.Cleanup(s.openers.Close)
	s.openers.Watch([]wal.Page{s.page})
	return s
}

func (s *watchedSegment) check(errs ...error) {
	s.t.Helper()
	for _, err := range errs {
		if err != nil {
			s.t.Fatal(err)
		}
	}
}

func (s *watchedSegment) open(path string) *os.File {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	s.check(err)
	s.t.Cleanup(func() { _ = file.Close() })
	return file
}

func (s *watchedSegment) doubted() (time.Time, bool) {
	doubt, known := s.openers.Doubts()[s.page]
	return doubt.Since, known
}

func (s *watchedSegment) complete() bool { return s.openers.Doubts()[s.page].Complete }

// The watch begins only with the first call of Doubts.
func TestAStrangerThatIsOlderThanTheWatchIsNotRuledOut(t *testing.T) {
	for name, hold := range map[string]func(s *watchedSegment) (release func() error){
		"a descriptor":       func(s *watchedSegment) func() error { return s.open(s.path).Close },
		"the visibility map": func(s *watchedSegment) func() error { return s.open(s.path + mapFork).Close },
		"a mapping": func(s *watchedSegment) func() error {
			file := s.open(s.path)
			mapped, err := syscall.Mmap(int(file.Fd()), 0, PageSize, syscall.PROT_WRITE, syscall.MAP_SHARED)
			s.check(err, file.Close())
			return func() error { return syscall.Munmap(mapped) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWatchedSegment(t)
			release := hold(s)
			first, _ := s.doubted()
			for _, command := range []string{":", "exec 3>&-", "exec 3<>" + s.path} {
				if s.child(command); s.complete() {
					t.Fatalf("it was ruled out after %q", command)
				}
			}
			s.check(release())
			if now, _ := s.doubted(); !now.After(first) || !s.complete() {
				t.Fatalf("once it had gone, the doubt went from %v to %v", first, s.openers.Doubts())
			}
		})
	}
}

func TestStrangersAreRuledOutOnceTheServerHasHadOnlyOneOpening(t *testing.T) {
	s := newWatchedSegment(t)
	if s.child("exec 4<>" + s.path); s.complete() {
		t.Fatal("nothing can have proved that")
	}
	for _, command := range []string{"exec 4>&-", "exec 4<>" + s.path + " 5<>" + s.path, "exec 3>&- 4>&- 5>&-"} {
		if s.child(command); !s.complete() {
			t.Fatalf("they are not ruled out after %q", command)
		}
	}
}

func TestTheServersAndTheGuardsOwnOpeningsRaiseNoDoubt(t *testing.T) {
	s := newWatchedSegment(t)
	first, _ := s.doubted()
	for _, command := range []string{"exec 4<>" + s.path + " 5<>" + s.path, "echo >&4", "exec 3>&- 4>&-", "exec 5>&-"} {
		s.child(command)
		_, err := s.files.Read(s.page, make([]byte, PageSize))
		s.check(err)
		if now, known := s.doubted(); !known || !now.Equal(first) {
			t.Fatalf("after %q the doubt went from %v to %v", command, first, now)
		}
	}
}

func TestTheGuardsParallelReadersRaiseNoDoubt(t *testing.T) {
	s := newWatchedSegment(t)
	first, _ := s.doubted()
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			// The kernel's queue holds the events of all of these, even if the watch gets no turn meanwhile.
			for range 900 {
				_, _ = s.files.Read(s.page, nil) // only its opening matters
			}
		})
	}
	readers.Wait()
	if now, known := s.doubted(); !known || !now.Equal(first) {
		t.Fatalf("the doubt went from %v to %v", first, now)
	}
}

func TestAWatchThatHasLostEventsBeginsAgain(t *testing.T) {
	s := newWatchedSegment(t)
	first, _ := s.doubted()
	limit, err := os.ReadFile("/proc/sys/fs/inotify/max_queued_events")
	s.check(err)
	queued, err := strconv.Atoi(strings.TrimSpace(string(limit)))
	s.check(err)
	s.openers.mu.Lock()
	for range queued / 2 {
		file, err := os.Open(s.path)
		s.check(err, file.Close())
	}
	unheard := s.open(s.path)
	s.openers.mu.Unlock()
	if s.complete() {
		t.Fatal("a stranger whose opening was lost is ruled out")
	}
	s.check(unheard.Close())
	if now, _ := s.doubted(); !now.After(first) || !s.complete() {
		t.Fatalf("once it had gone, the doubt went from %v to %v", first, s.openers.Doubts())
	}
}

func TestEveryWayInWhichAStrangerWritesRaisesADoubt(t *testing.T) {
	for name, write := range map[string]func(s *watchedSegment){
		"a file that is closed again": func(s *watchedSegment) { s.check(s.open(s.path).Close()) },
		"a file that stays open":      func(s *watchedSegment) { s.open(s.path) },
		"just as the server opens it": func(s *watchedSegment) { s.child("exec 4<>" + s.path); s.open(s.path) },
		"just as the server closes":   func(s *watchedSegment) { file := s.open(s.path); s.child("exec 3>&-"); s.check(file.Close()) },
		"the visibility map":          func(s *watchedSegment) { s.check(s.open(s.path + mapFork).Close()) },
		"a mapping": func(s *watchedSegment) {
			file := s.open(s.path)
			mapped, err := syscall.Mmap(int(file.Fd()), 0, PageSize, syscall.PROT_WRITE, syscall.MAP_SHARED)
			s.check(err, file.Close())
			s.t.Cleanup(func() { s.check(syscall.Munmap(mapped)) })
		},
		"a link that is removed again": func(s *watchedSegment) {
			link := s.files.root + "/link"
			s.check(os.Link(s.path, link))
			s.check(s.open(link).Close(), os.Remove(link))
		},
		"a cut by name": func(s *watchedSegment) { s.check(os.Truncate(s.path, PageSize), os.Truncate(s.path, 8*PageSize)) },
		"another file in its place": func(s *watchedSegment) {
			s.check(os.WriteFile(s.path+"~", make([]byte, 8*PageSize), 0o600), os.Rename(s.path+"~", s.path))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWatchedSegment(t)
			first, known := s.doubted()
			if !known {
				t.Fatal("the segment is not watched")
			}
			write(s)
			if now, known := s.doubted(); known && !now.After(first) {
				t.Fatal("it went unnoticed")
			}
		})
	}
}
