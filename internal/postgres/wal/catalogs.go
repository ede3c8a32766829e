package wal

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
)

const (
	// These kinds of invalidation are for a whole catalog, and for one relation, or with the key 0 for all.
	catalogMessage, relationMessage = -1, -2
	// maxListed bounds the relations and functions that are listed for one commit.
	maxListed = 256
	// FirstUserID is the lowest OID of an object that did not come with the server.
	FirstUserID = 16384

	typesFile, indexesFile = 1247, 2610
	nameBytes              = 64
)

var (
	// A row of these catalogs can have a relation run code: rules, triggers, policies, defaults, constraints, partitions and foreign tables.
	relationRoutes = []uint32{rulesFile, 2620, 3256, 2604, 2606, 2611, 3118}
	// A row of these can have any request do so: operators, casts and event triggers.
	namelessRoutes = []uint32{2617, 2605, 3466}
	// FollowedCatalogs has the OIDs of all whose rows a Catalogs reads.
	FollowedCatalogs = slices.Concat(relationRoutes, namelessRoutes, []uint32{functionsFile, relationsFile, typesFile, indexesFile})
)

// CatalogChange is a commit that has sessions forget something of one database's catalog. A route is a way for a request to run code.
type CatalogChange struct {
	// Transaction is 0 for a prepared one, and Database is 0 if it is not known.
	Transaction, Database uint32
	End                   LSN
	// Wide says that it has changed a function, a rule, or more than its Relations.
	Wide      bool
	Relations []uint32
	// Functions has the FunctionKey of each that it has changed.
	Functions []uint32
	// MadeRelations and MadeFunctions have the names of new ones, by OID and by FunctionKey. A temporary relation's is empty.
	MadeRelations, MadeFunctions map[uint32]string
	// Adds and Removes say what it may have done to routes. Unlisted says that those may begin at other names than the ones here.
	Adds, Removes, Unlisted bool
}

// FunctionKey is the hash by which an invalidation names a function, as in catcache.c.
func FunctionKey(oid uint32) uint32 {
	oid = (oid ^ oid>>16) * 0x85ebca6b
	oid = (oid ^ oid>>13) * 0xc2b2ae35
	return oid ^ oid>>16
}

// Catalogs follows a log for such commits. The zero value is ready, and is safe for concurrent use.
type Catalogs struct {
	mu   sync.Mutex
	open map[uint32]*catalogWriter
	// next is where the last records ended. A transaction before firstWhole may have rows that were not seen, and with 0 any may.
	next       LSN
	firstWhole uint32
	// moved has, for each database, the OIDs of the catalogs that have been rewritten, by their files.
	moved map[uint32]map[uint32]uint32
}

// catalogWriter is what a transaction's rows show so far.
type catalogWriter struct {
	CatalogChange
	updatedFunction, deletedFunction bool
}

// Locate is told which files those of a database's FollowedCatalogs are in that have been rewritten, as by VACUUM FULL.
func (k *Catalogs) Locate(database uint32, catalogs map[uint32]uint32) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.moved == nil {
		k.moved = map[uint32]map[uint32]uint32{}
	}
	if k.moved[database] = catalogs; len(catalogs) == 0 {
		delete(k.moved, database)
	}
}

// Take passes visit the changes among whole records that begin at the boundary at. It may be given a record again.
func (k *Catalogs) Take(s SegmentSize, records []byte, at LSN, version func() int, visit func(CatalogChange)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if at > k.next {
		k.open, k.firstWhole = nil, 0
	}
	for k.next = at; ; {
		r, err := s.outline(records[k.next-at:], k.next)
		if err != nil {
			return
		}
		c, xid := cursor{size: s, data: records[k.next-at:], at: k.next}, binary.LittleEndian.Uint32(r.header[recordTransactionAt:])
		if k.next = r.end; k.firstWhole == 0 {
			k.firstWhole = xid
		}
		switch info := r.header[recordInfoAt]; r.header[recordManagerAt] {
		case heapManager:
			k.takeRow(&r, c, xid, version)
		case xactManager:
			operation := info & xactOperation
			if (operation == commitInfo || operation == commitPreparedInfo) && info&hasMoreInfo != 0 && r.length() >= shortestInvalidating {
				k.takeCommit(c.gather(nil, r.length())[recordHeader:], xid, sync.OnceValue(version), visit)
			}
			if operation == commitInfo || operation == abortInfo {
				delete(k.open, xid)
			}
		}
	}
}

func (k *Catalogs) takeRow(r *record, c cursor, xid uint32, version func() int) {
	file := r.firstFile(c)
	catalog, moved := k.moved[file.Database][file.Number]
	if !moved {
		catalog = file.Number
	}
	operation := r.header[recordInfoAt] & xactOperation
	inserts, deletes, updates := operation == insertInfo, operation == deleteInfo, operation == updateInfo || operation == hotUpdateInfo
	if file.Database == 0 || catalog >= FirstUserID || !inserts && !deletes && !updates {
		return
	}
	if len(k.open) >= maxCoders {
		k.open, k.firstWhole = nil, xid+1
	}
	if k.open == nil {
		k.open = map[uint32]*catalogWriter{}
	}
	t := k.open[xid]
	if t == nil {
		t = &catalogWriter{CatalogChange: CatalogChange{MadeRelations: map[uint32]string{}, MadeFunctions: map[uint32]string{}}}
		k.open[xid] = t
	}
	switch nameless := slices.Contains(namelessRoutes, catalog); {
	case inserts && (catalog == functionsFile || catalog == relationsFile || catalog == typesFile):
		t.takeMade(catalog, r.insertedRow(c), version)
	case catalog == typesFile: // a table's is renamed with it
		t.Adds, t.Removes, t.Unlisted = t.Adds || updates, true, t.Unlisted || updates
	case catalog == indexesFile:
		t.Adds, t.Removes = t.Adds || inserts, t.Removes || deletes
	case catalog == functionsFile:
		t.Adds, t.Removes = t.Adds || updates, true
		t.updatedFunction, t.deletedFunction = t.updatedFunction || updates, t.deletedFunction || deletes
	case nameless || slices.Contains(relationRoutes, catalog):
		t.Adds, t.Removes, t.Unlisted = t.Adds || !deletes, t.Removes || !inserts, t.Unlisted || nameless
	}
}

// firstFile returns the file of a record's first page.
func (r *record) firstFile(c cursor) (file File) {
	var space [recordHeader + blockHead + 4]byte
	r.blocks(c.gather(space[:0], min(r.length(), len(space)))[recordHeader:], func(page blockRef) {
		if page.id == 0 && file.Number == 0 {
			file = page.File
		}
	})
	return file
}

// takeMade reads a new row of pg_proc, pg_class or pg_type, which all begin with an OID and a name.
func (t *catalogWriter) takeMade(catalog uint32, row fields, version func() int) {
	// These count from the name's end. PostgreSQL 18 has one more number before relpersistence.
	const typeKindAt, persistenceAt, newerPersistenceAt = 11, 46, 50
	oid := row.number()
	name, _, _ := bytes.Cut(row.take(nameBytes), []byte{0})
	at := persistenceAt
	if version() >= 18 {
		at = newerPersistenceAt
	}
	switch rest := row.take(at + 1); {
	case row == nil || len(t.MadeRelations)+len(t.MadeFunctions) >= maxListed, catalog == typesFile && (rest[typeKindAt] == 'd' || rest[typeKindAt] == 'e'): // a domain or an enum
		t.Adds, t.Unlisted = true, true
	case catalog == functionsFile:
		t.Adds, t.MadeFunctions[FunctionKey(oid)] = true, string(name)
	case catalog == relationsFile && rest[at] == 't':
		t.MadeRelations[oid] = ""
	case catalog == relationsFile:
		t.MadeRelations[oid] = string(name)
	}
}

func (k *Catalogs) takeCommit(body fields, xid uint32, version func() int, visit func(CatalogChange)) {
	t := k.rowsOf(body, xid)
	change := t.CatalogChange
	change.Transaction, change.End = xid, k.next
	var names []uint32
	list := func(keys *[]uint32, key uint32) {
		if len(*keys) >= maxListed {
			change.Wide, change.Unlisted = true, true
		} else if !slices.Contains(*keys, key) {
			*keys = append(*keys, key)
		}
	}
	unread := invalidates(body, version, func(m invalidation) bool {
		if m.database == 0 {
			return false
		}
		change.Database = m.database
		function, rule := cachesCode(m.kind, version())
		functionName, _ := cachesCode(m.kind+1, version()) // PROCNAMEARGSNSP comes just before PROCOID
		switch change.Wide = change.Wide || function || rule; {
		case m.kind == relationMessage && m.key != 0:
			list(&change.Relations, m.key)
		case m.kind == relationMessage || m.kind == catalogMessage || function && rule:
			return true
		case function:
			list(&change.Functions, m.key)
		case functionName:
			list(&names, m.key)
		}
		return false
	})
	if unread {
		change.Wide, change.Adds, change.Removes, change.Unlisted = true, true, true, true
	}
	// No message gives a function's new name.
	change.Unlisted = change.Unlisted || t.updatedFunction && (len(names) != len(change.Functions) || t.deletedFunction)
	if unread || change.Database != 0 {
		visit(change)
	}
}

// rowsOf gathers what a commit's transaction and its subtransactions have written. If that is not all known, it may be anything.
func (k *Catalogs) rowsOf(commit fields, xid uint32) catalogWriter {
	ids := []uint32{xid}
	commit.skipHeaders()
	commit.take(8) // the time
	if has := commit.number(); has&hasSubtransactions != 0 {
		if has&hasDatabase != 0 {
			commit.take(8)
		}
		for n := commit.number(); n > 0 && commit != nil; n-- {
			ids = append(ids, commit.number())
		}
	}
	var all *catalogWriter
	for _, id := range ids {
		t := k.open[id]
		if delete(k.open, id); all == nil {
			all = t
		} else if t != nil {
			all.merge(t)
		}
	}
	if all == nil || xid == 0 || int32(xid-k.firstWhole) < 0 {
		return catalogWriter{CatalogChange: CatalogChange{Adds: true, Removes: true, Unlisted: true}}
	}
	// IDs wrap round, so this mark must not fall far behind.
	const farBehind = 1 << 30
	if xid-k.firstWhole > farBehind {
		k.firstWhole = xid - farBehind
	}
	return *all
}

func (t *catalogWriter) merge(other *catalogWriter) {
	t.Adds, t.Removes, t.Unlisted = t.Adds || other.Adds, t.Removes || other.Removes, t.Unlisted || other.Unlisted
	t.updatedFunction, t.deletedFunction = t.updatedFunction || other.updatedFunction, t.deletedFunction || other.deletedFunction
	if len(t.MadeRelations)+len(t.MadeFunctions) >= maxListed {
		t.Unlisted = true
		return
	}
	maps.Copy(t.MadeRelations, other.MadeRelations)
	maps.Copy(t.MadeFunctions, other.MadeFunctions)
}
