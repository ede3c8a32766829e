package wal

import "maps"

const initFork, dropDatabaseInfo = 3, 0x20

// Creation is a record that makes a relation's first file. Its primary had no file of that number.
type Creation struct {
	At   LSN
	File File
	// Unlogged says that the record makes an init fork.
	Unlogged bool
	// Cloned is the end of an earlier record that copies the database's whole directory from a template's, or 0.
	Cloned LSN
	// Origin is the file that replay of the earlier records would leave in File's place: File itself, a template's, or none.
	Origin File
}

// Creations finds the records whose replay would take over a file that is on disk already, with all its pages.
// It leaves out a file that an earlier record removes, since until then that is another relation's.
type Creations struct {
	// Found is in the log's order. Its user drops those that it has seen to.
	Found []Creation
	// files has the latest record that makes or removes each, and directories the latest that replaces or removes a database's.
	files       map[File]LSN
	directories map[directory]replacement
	forgotten   LSN
}

type directory struct{ space, database uint32 }

// replacement is a record that removes a directory. If it has a template, it then copies that.
type replacement struct {
	end      LSN
	template directory
}

func (f *fields) directory() directory {
	database := f.number()
	return directory{f.number(), database}
}

// created reads the head of a record that makes a fork, and reports whether that is a new relation's first.
func (f fields) created() (file File, unlogged, first bool) {
	understood := f.skipHeaders()
	file, fork := f.file(), f.number()
	return file, fork == initFork, understood && (fork == mainFork || fork == initFork)
}

func (n *Creations) note(r *record, c cursor) {
	if n.files == nil {
		n.files, n.directories = map[File]LSN{}, map[directory]replacement{}
	}
	switch {
	case r.header[recordManagerAt] == xactManager:
		r.ending(c).dropped(func(file File) {
			if file.IsRelation() {
				n.files[file] = c.at
			}
		})
	case r.is(databaseManager, fileCopyInfo), r.is(databaseManager, dropDatabaseInfo):
		n.noteDirectories(r, c)
	case r.is(storageManager, createInfo):
		file, unlogged, first := r.head(c).created()
		if !first {
			return
		}
		if origin, cloned := n.originOf(file, c.at); cloned != 0 || origin == file {
			n.Found = append(n.Found, Creation{At: c.at, File: file, Unlogged: unlogged, Cloned: cloned, Origin: origin})
		}
		n.files[file] = c.at
	}
}

func (n *Creations) noteDirectories(r *record, c cursor) {
	body := r.head(c)
	if body.skipHeaders(); r.is(databaseManager, fileCopyInfo) {
		made := body.directory()
		n.directories[made] = replacement{end: r.end, template: body.directory()}
		return
	}
	database := body.number()
	for range min(int(body.number()), len(body)) {
		n.directories[directory{body.number(), database}] = replacement{end: r.end}
	}
}

// originOf returns the file, of the data before any record, that replay up to an address leaves in a file's place. That may be none.
func (n *Creations) originOf(file File, before LSN) (origin File, cloned LSN) {
	if _, named := n.files[file]; named {
		return File{}, 0
	}
	last, replaced := n.directories[directory{file.Space, file.Database}]
	switch {
	case !replaced:
		return file, 0
	case last.template == directory{} || last.end > before:
		return File{}, 0
	}
	origin, _ = n.originOf(File{last.template.space, last.template.database, file.Number}, last.end-1)
	return origin, last.end
}

// Forget drops what it knows of the records before an address. They must have been replayed for good.
func (n *Creations) Forget(before LSN) {
	if before <= n.forgotten {
		return
	}
	n.forgotten = before
	maps.DeleteFunc(n.files, func(_ File, at LSN) bool { return at < before })
	maps.DeleteFunc(n.directories, func(_ directory, last replacement) bool { return last.end <= before })
}
