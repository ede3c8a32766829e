package sessionstate

import (
	"strconv"

	"github.com/jackc/pgx/v5/pgproto3"
)

// maxShared bounds the text of the Expressions that are kept for other sessions.
const maxShared = 16 << 10

// Expressions has those in a database's views, policies, defaults and the like that may leave something in a session.
// To find them takes long in a large schema, so one session's reading serves all others that see the same version of the catalogs.
type Expressions struct {
	version string
	texts   []string
}

// stage is how far a survey has got with them.
type stage uint8

const (
	expressionsUnwanted stage = iota
	versionAsked
	expressionsAsked
	expressionsKnown
)

// Lacks may be called before Take is given a ReadyForQuery. It reports whether the survey would next read the Expressions itself.
// If those that are known will do, it takes them instead.
func (s *Survey) Lacks(known Expressions) bool {
	if s.stage != versionAsked || s.stays != nil {
		return false
	}
	if known.version == "" || known.version != s.expressions.version {
		return true
	}
	s.next, s.stage = s.askSession, expressionsKnown
	for _, text := range known.texts {
		if s.stays == nil {
			s.stays = s.takeRow("expression", "", text, "")
		}
	}
	return false
}

func (s *Survey) askExpressions() []byte {
	s.next, s.stage = s.askSession, expressionsAsked
	settings := appendQuery(appendQuery(opening(), uncompiled), unquoted)
	return encode(appendQuery(settings, expressionsQuery, strconv.Itoa(maxState)), &pgproto3.Sync{})
}

// HasRead may be called at the same times. It returns the Expressions if the survey has just read them all, and they are worth sharing.
func (s *Survey) HasRead() (_ Expressions, whole bool) {
	size := 0
	for _, text := range s.expressions.texts {
		size += len(text)
	}
	return s.expressions, s.stage == expressionsAsked && s.stays == nil && size <= maxShared
}
