// Package stray finds the sessions of a restore that would go to the wrong shard, for gateways and ports to refuse.
//
// A restore that makes a database then connects again by that database's own name. Where the name also picks the shard, that
// second session is a stray: it may reach another shard, and fill that one's database. So a gateway ends the first session at the
// statement. That stops psql. But pg_restore goes on after any error, and its second session is just like that of a restore which
// is meant for the other shard. So the gateway first tells that shard's primary to expect it, whichever gateway it may come through.
package stray

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"strings"
	"sync"
	"time"

	"cellmend/internal/postgres/pgwire"
)

const (
	// strayPatience is how long a stray is expected. It outlasts a connection's timeout to a gateway that is down.
	strayPatience = 5 * time.Minute
	// maxStrays is far more restores than are refused in that time.
	maxStrays = 4096
)

// These match a Query message as pg_dump writes it. Every dump begins with the setting. psql sends nothing after a statement's
// semicolon, and pg_restore sends the end of its line.
var (
	beginsDump      = regexp.MustCompile(`(?s)^Q....SET standard_conforming_strings = (?:on|off);\n*\x00`)
	createsDatabase = regexp.MustCompile(`(?s)^Q....\s*CREATE DATABASE ("(?:[^"]|"")+"|\S+) WITH TEMPLATE = template0`)
	dropsDatabase   = regexp.MustCompile(`(?s)^Q....\s*DROP DATABASE (?:IF EXISTS )?("(?:[^"]|"")+"|[^\s;]+);`)
)

// DumpStatement is what a request says about a restore.
type DumpStatement struct {
	// Begins says that a dump begins here.
	Begins bool
	// Creates or Drops is the database that the request makes or removes in a dump's words, if it does.
	Creates, Drops string
	// GoesOn says that the client is pg_restore, which goes on after an error.
	GoesOn bool
}

// ReadDumpStatement takes a read of requests that begins with a message.
func ReadDumpStatement(request []byte) DumpStatement {
	const header = 5
	if len(request) <= header || request[0] != 'Q' {
		return DumpStatement{}
	}
	return DumpStatement{
		Begins: beginsDump.Match(request), Creates: databaseIn(createsDatabase, request), Drops: databaseIn(dropsDatabase, request),
		GoesOn: bytes.HasSuffix(request, []byte("\n\x00")),
	}
}

func databaseIn(statement *regexp.Regexp, request []byte) string {
	found := statement.FindSubmatch(request)
	if found == nil {
		return ""
	}
	name := string(found[1])
	if quoted, ok := strings.CutPrefix(name, `"`); ok {
		return strings.ReplaceAll(strings.TrimSuffix(quoted, `"`), `""`, `"`)
	}
	return name
}

// Login is the role and the database's name with which a session comes to a gateway.
type Login struct{ User, Database string }

// Expected has the second sessions of the restores that have been refused lately. The zero value has none.
type Expected struct {
	mu    sync.RWMutex
	until map[Login]time.Time
}

// Expect notes that a stray is about to come with that login.
func (s *Expected) Expect(login Login) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.until == nil {
		s.until = map[Login]time.Time{}
	}
	maps.DeleteFunc(s.until, func(_ Login, until time.Time) bool { return time.Now().After(until) })
	for other := range s.until {
		if len(s.until) < maxStrays {
			break
		}
		delete(s.until, other)
	}
	s.until[login] = time.Now().Add(strayPatience)
}

// Check refuses the request with which pg_restore begins in a session that is expected. It does not go by
// the login alone, since other programs may share that, and a pooler may have had the session open before.
func (s *Expected) Check(login Login, request []byte) error {
	s.mu.RLock()
	until, expected := s.until[login]
	s.mu.RUnlock()
	if !expected || time.Now().After(until) {
		return nil
	}
	if said := ReadDumpStatement(request); !said.Begins || !said.GoesOn {
		return nil
	}
	return fmt.Errorf("%w: a gateway takes %.64q for a shard's name, not for the database that is being restored: "+
		"name the shard apart from the database, with PGOPTIONS='-c cellmend.shard=SHARD'", pgwire.ErrForbidden, login.Database)
}
