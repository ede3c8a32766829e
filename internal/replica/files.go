package replica

import (
	"cellmend/internal/disk"
	"cellmend/internal/sched"
)

// openFiles is the machine's file system, remembering what is open, so that a
// replica that stops in a node leaves no handle behind.
type openFiles struct {
	disk.FS
	via   *finalScheduler
	files map[*openFile]struct{}
}

// finalScheduler lets files be closed after their scheduler has stopped.
type finalScheduler struct {
	*sched.Real
	stopped, neighbours bool
}

// HasNeighbours tells the disk that other replicas share the process.
func (s *finalScheduler) HasNeighbours() bool { return s.neighbours }

func (s *finalScheduler) Outside(block func()) {
	if s.stopped {
		block()
		return
	}
	s.Real.Outside(block)
}

type openFile struct {
	disk.File
	owner *openFiles
}

func newOpenFiles(s *sched.Real, neighbours bool) *openFiles {
	via := &finalScheduler{Real: s, neighbours: neighbours}
	return &openFiles{FS: disk.NewOS(via), via: via, files: map[*openFile]struct{}{}}
}

func (o *openFiles) Open(path string) (disk.File, error) { return o.track(o.FS.Open(path)) }

func (o *openFiles) Create(path string) (disk.File, error) { return o.track(o.FS.Create(path)) }

func (o *openFiles) OpenLog(path string) (disk.Log, error) {
	log, err := o.FS.OpenLog(path)
	file, err := o.track(log, err)
	if err != nil {
		return nil, err
	}
	return openLog{log, file}, nil
}

// openLog is closed through its entry in the list.
type openLog struct {
	disk.Log
	entry disk.File
}

func (l openLog) Close() error { return l.entry.Close() }

func (o *openFiles) track(file disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	f := &openFile{file, o}
	o.files[f] = struct{}{}
	return f, nil
}

func (f *openFile) Close() error {
	delete(f.owner.files, f)
	return f.File.Close()
}

// closeAll is called once the scheduler has stopped.
func (o *openFiles) closeAll() {
	o.via.stopped = true
	for f := range o.files {
		f.Close()
	}
}
