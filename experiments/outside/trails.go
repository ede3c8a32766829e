package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// The acts of an audit trail that carry no token of a request.
const (
	actBoot    = 0
	actFollow  = 4
	actPromote = 5
)

type token struct {
	Term, Seq uint64
	Holder    string
}

// act is a line of an audit trail. Trails are the replicas' own word, and the only
// place where tokens can be seen.
type act struct {
	Act      int
	Identity struct{ Shard, Replica string }
	Asked    int64 `json:"asked_unix_ns"`
	Done     int64 `json:"done_unix_ns"`
	Token    token
	Record   uint64 `json:"record_term"`
	Primary  string
	Refusal  *struct{}
}

// readTrail returns what was accepted in the trail of a directory.
func readTrail(dir string) (acts []act, err error) {
	files, err := filepath.Glob(filepath.Join(dir, "trail-*"))
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(text)) {
			if !strings.HasSuffix(line, "\n") {
				continue // It was being written.
			}
			var a act
			if err := json.Unmarshal([]byte(line[max(0, strings.Index(line, "{")):]), &a); err != nil {
				return nil, fmt.Errorf("%s: %w", file, err)
			}
			if a.Refusal == nil {
				acts = append(acts, a)
			}
		}
	}
	return acts, nil
}

func (f *fleet) judgeTrails() error {
	byShard := map[string][]act{}
	for _, pattern := range []string{"data/*-host*", "data/*/replicas/*/promise"} {
		dirs, err := filepath.Glob(filepath.Join(f.dir, pattern))
		if err != nil {
			return err
		}
		for _, dir := range dirs {
			acts, err := readTrail(dir)
			if err != nil {
				return err
			}
			f.judgeTokens(acts)
			f.judgeHolds(acts)
			for _, a := range acts {
				byShard[a.Identity.Shard] = append(byShard[a.Identity.Shard], a)
			}
		}
	}
	for _, acts := range byShard {
		f.judgeTerms(acts)
	}
	return nil
}

func (f *fleet) judgeTokens(trail []act) {
	last := map[string]token{}
	for _, a := range trail {
		if a.Act == actFollow || a.Act == actPromote {
			continue
		}
		before := last[a.Identity.Replica]
		order := cmp.Or(cmp.Compare(a.Token.Term, before.Term), cmp.Compare(a.Token.Seq, before.Seq))
		f.verdict.expect(tokensRise, order > 0 || a.Token == before, "%+v after %+v", a, before)
		if a.Act != actBoot || order > 0 {
			last[a.Identity.Replica] = a.Token
		}
	}
}

// judgeTerms takes a term as committed from when any replica first acted on its record.
func (f *fleet) judgeTerms(acts []act) {
	for _, a := range acts {
		if a.Act == actFollow {
			later := slices.IndexFunc(acts, func(b act) bool { return b.Record > a.Record && b.Done < a.Asked })
			f.verdict.expect(neverOlder, later < 0, "%+v after %+v", a, acts[max(later, 0)])
		}
		for _, o := range f.outages {
			if o.covers(time.Unix(0, a.Done)) {
				known := slices.ContainsFunc(acts, func(b act) bool { return b.Token.Term >= a.Token.Term && b.Done < o.from.UnixNano() })
				f.verdict.expect(noTermInOutage, known, "%+v", a)
			}
		}
	}
}
