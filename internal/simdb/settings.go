package simdb

import (
	"fmt"
	"net"
	"strings"

	"cellmend/api"
)

// Setting is one of the five settings, as CONFIG GET shows it.
type Setting struct{ Name, Value string }

const (
	noSource  = "none"
	maxSource = 300
)

// YesNo writes a flag as settings and INFO do.
func YesNo(on bool) string {
	if on {
		return "yes"
	}
	return "no"
}

// Configure implements engine.Engine. All five change at one instant.
func (db *DB) Configure(settings *api.Settings) error {
	db.settings = settings.CloneVT()
	db.settings.Drifted = nil
	db.applyCached()
	db.gate.Changed()
	return nil
}

// Settings lists the settings.
func (db *DB) Settings() []Setting {
	s, source := db.settings, db.settings.GetSource()
	if source == "" {
		source = noSource
	}
	return []Setting{
		{"fetch", YesNo(s.GetFetch())},
		{"apply", YesNo(s.GetApply())},
		{"ack", YesNo(s.GetAck())},
		{"read-only", YesNo(s.GetReadOnly())},
		{"source", source},
	}
}

// Set changes one setting, as an administrator does: with no token.
func (db *DB) Set(name, value string) error {
	s := db.settings.CloneVT()
	name = strings.ToLower(name)
	flag := map[string]*bool{"fetch": &s.Fetch, "apply": &s.Apply, "ack": &s.Ack, "read-only": &s.ReadOnly}[name]
	switch word := strings.ToLower(value); {
	case flag != nil && word != "yes" && word != "no":
		return fmt.Errorf("%s is yes or no, not %.40q", name, value)
	case flag != nil:
		*flag = word == "yes"
	case name != "source":
		return fmt.Errorf("there is no setting %.40q: there are fetch, apply, ack, read-only and source", name)
	case word == noSource:
		s.Source = ""
	case !isAddress(value):
		return fmt.Errorf("source is HOST:PORT or none, not %.40q", value)
	default:
		s.Source = value
	}
	return db.Configure(s)
}

func isAddress(value string) bool {
	_, port, err := net.SplitHostPort(value)
	printable := !strings.ContainsFunc(value, func(r rune) bool { return r <= ' ' || r > '~' })
	return err == nil && port != "" && printable && len(value) <= maxSource
}
