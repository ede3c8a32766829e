package pool

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"cellmend/internal/postgres/pgwire"
)

// maxStatements bounds the bytes of a session's prepared statements that the port keeps. A session with more is pinned.
const maxStatements = 8 << 20

// maxPrepared bounds their sum, over the sessions that have no backend, and have more than a gateway would keep.
const maxPrepared = 256 << 20

type setting struct{ name, value string }

// statement is one that a client has sent.
type statement struct {
	name, text string
	// types is the count and the list of its parameters' types, as the protocol has them.
	types string
	// shape is a digest of the columns that it returns, or "" if the server has not said. A client would misread any others.
	shape string
	// zone is that of zoneOf in which its dates were read, or "" if it has none, or if that is the one which the client last heard of.
	zone string

	// effect holds for the code that it was judged by, if judged is set.
	effect effect
	code   *code
	judged bool
	digest [sha256.Size]byte
}

func (st *statement) effectUnder(c *code) effect {
	if !st.judged || st.code != c {
		st.effect, st.code, st.judged = c.effectOf(st.text), c, true
	}
	return st.effect
}

// identity is the same for two statements only if either can stand for the other.
func (st *statement) identity() [sha256.Size]byte {
	if st.digest == [sha256.Size]byte{} {
		st.digest = sha256.Sum256(appendRecord(nil, preparedRecord, st.text, st.types, st.shape, st.zone))
	}
	return st.digest
}

// state is all that a pooled session has between transactions. Its slices are replaced, and never changed, so backends may share them.
type state struct {
	// settings are in the order in which they can be given. They include the custom ones, whose names are also in custom.
	settings []setting
	custom   []string
	// roleID is the OID of the role among the settings, since its name may pass to another.
	roleID string
	// reported is what the client has been told in ParameterStatus messages.
	reported   []setting
	statements map[string]*statement
	size       int

	// told is how many bytes of state the gateway has. news is what it must add to them, unless outdated says that it needs all anew.
	told int
	// whole is how many it had when it last got all anew.
	whole    int
	news     []byte
	outdated bool
	// toldBound and toldUnnamed are what it last heard.
	toldBound   bool
	toldUnnamed *statement
}

// A state is a list of records, each a kind and some strings. Later ones outrank earlier ones. A port refuses a kind that it does not know.
const (
	settingRecord  = 's'
	customRecord   = 'c'
	reportedRecord = 'r'
	preparedRecord = 'p'
	closedRecord   = 'x'
)

func appendRecord(out []byte, kind byte, fields ...string) []byte {
	out = append(out, kind, byte(len(fields)))
	for _, field := range fields {
		out = protowire.AppendString(out, field)
	}
	return out
}

// zoneMark comes between a record's shape and its zone, if it has one.
const zoneMark = "\x00in zone\x00"

// roleMark and a roleID make the name in a closedRecord. No statement has such a name, so a port that does not know it loses nothing else.
const roleMark = "\x00role "

func (st *statement) appendTo(out []byte) []byte {
	shape := st.shape
	if st.zone != "" {
		shape += zoneMark + st.zone
	}
	return appendRecord(out, preparedRecord, st.name, st.text, st.types, shape)
}

var errUnknownState = errors.New("this replica can't read the session's state")

func (s *state) decode(p []byte) error {
	for s.told, s.whole = len(p), 0; len(p) > 0; {
		if len(p) < 2 {
			return errUnknownState
		}
		kind, f := p[0], make([]string, p[1])
		p = p[2:]
		for i := range f {
			var n int
			if f[i], n = protowire.ConsumeString(p); n < 0 {
				return errUnknownState
			}
			p = p[n:]
		}
		switch {
		case kind == settingRecord && len(f) == 2:
			s.settings = append(s.settings, setting{f[0], f[1]})
		case kind == customRecord && len(f) == 1 && plainName(f[0]):
			s.custom = append(s.custom, f[0])
		case kind == reportedRecord && len(f) == 2:
			s.reported = append(s.reported, setting{f[0], f[1]})
		case kind == preparedRecord && len(f) == 4:
			shape, zone, _ := strings.Cut(f[3], zoneMark)
			s.put(&statement{name: f[0], text: f[1], types: f[2], shape: shape, zone: zone})
		case kind == closedRecord && len(f) == 1 && strings.HasPrefix(f[0], roleMark):
			s.roleID = f[0][len(roleMark):]
		case kind == closedRecord && len(f) == 1:
			s.drop(f[0])
		default:
			return errUnknownState
		}
	}
	s.news, s.outdated, s.toldUnnamed = nil, false, s.statements[""]
	return nil
}

func (s *state) encode() (out []byte) {
	for _, set := range s.settings {
		out = appendRecord(out, settingRecord, set.name, set.value)
	}
	if s.roleID != "" {
		out = appendRecord(out, closedRecord, roleMark+s.roleID)
	}
	for _, name := range s.custom {
		out = appendRecord(out, customRecord, name)
	}
	for _, set := range s.reported {
		out = appendRecord(out, reportedRecord, set.name, set.value)
	}
	for _, name := range slices.Sorted(maps.Keys(s.statements)) {
		if st := s.statements[name]; name != "" || st == s.toldUnnamed {
			out = st.appendTo(out)
		}
	}
	return out
}

// key stands for the settings under which a backend compiles the database's functions, once and for all.
func (s *state) key() (key string) {
	for _, set := range s.settings {
		switch {
		case set.name == "role":
			key += "role=" + cmp.Or(s.roleID, set.value) + "\x00"
		case set.name == "search_path", set.name == "standard_conforming_strings" && set.value == "off", strings.HasPrefix(set.name, "plpgsql."):
			key += set.name + "=" + set.value + "\x00"
		}
	}
	return key
}

func (s *state) put(st *statement) {
	if s.statements == nil {
		s.statements = map[string]*statement{}
	}
	if old := s.statements[st.name]; old != nil {
		s.size -= old.size()
	}
	s.statements[st.name], s.size = st, s.size+st.size()
	if st.name != "" {
		s.note(st.appendTo(nil))
	}
}

func (st *statement) size() int {
	const overhead = 256
	return overhead + len(st.text)
}

func (s *state) drop(name string) {
	if old := s.statements[name]; old != nil {
		delete(s.statements, name)
		if s.size -= old.size(); name != "" {
			s.note(appendRecord(nil, closedRecord, name))
		}
	}
}

func (s *state) note(record []byte) {
	if s.outdated = s.outdated || s.told+len(s.news)+len(record) > pgwire.MaxState; s.outdated {
		s.news = nil
	} else {
		s.news = append(s.news, record...)
	}
}

// appendAside tells a gateway what has changed, if anything has. pinned says that the session keeps its backend.
func (s *state) appendAside(out []byte, pinned bool) []byte {
	// A transaction may replace the unnamed statement many times, and only the last counts.
	if unnamed := s.statements[""]; unnamed != s.toldUnnamed {
		if s.toldUnnamed = unnamed; unnamed == nil {
			s.note(appendRecord(nil, closedRecord, ""))
		} else {
			s.note(unnamed.appendTo(nil))
		}
	}
	flags, body := byte(pgwire.StateAdded), s.news
	bound := pinned || s.size > 2*pgwire.MaxState
	if !bound && (s.outdated || s.told+len(body) > s.whole+2*s.size+1024) {
		flags, body, s.told = 0, s.encode(), 0
		s.whole = len(body)
	}
	if bound = bound || len(body) > pgwire.MaxState; bound {
		flags, body, s.told = pgwire.StateBound, nil, 0
	}
	same := bound == s.toldBound && len(body) == 0
	s.told, s.news, s.outdated, s.toldBound = s.told+len(body), nil, bound, bound
	if same {
		return out
	}
	return append(out, pgwire.Aside(pgwire.StateAside, append([]byte{flags}, body...)...)...)
}

// appendMessage appends one message of the protocol, whose body is the parts.
func appendMessage(out []byte, kind byte, parts ...string) []byte {
	at := len(out) + 1
	out = append(out, kind, 0, 0, 0, 0)
	for _, part := range parts {
		out = append(out, part...)
	}
	binary.BigEndian.PutUint32(out[at:], uint32(len(out)-at))
	return out
}

// with returns a copy of some settings in which one has a value.
func with(settings []setting, name, value string) []setting {
	i := slices.IndexFunc(settings, func(s setting) bool { return s.name == name })
	switch {
	case i < 0:
		return append(slices.Clip(settings), setting{name, value})
	case settings[i].value != value:
		settings = slices.Clone(settings)
		settings[i].value = value
	}
	return settings
}

func valueOf(settings []setting, name string) (value string, found bool) {
	for _, s := range settings {
		if s.name == name {
			return s.value, true
		}
	}
	return "", false
}
