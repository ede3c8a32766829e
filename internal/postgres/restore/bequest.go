package restore

import (
	"cmp"
	"encoding/json"
	"fmt"

	"cellmend/api"
	"cellmend/internal/postgres/server"
)

// Bequest is what a restored shard takes over from the one that it replaces. An agent passes one member's on to all, so that they agree.
type Bequest struct {
	Lineage
	// Secret is empty if the member runs an older program.
	Secret server.Secret `json:"secret,omitempty"`
	// Revoked is nil if the member could not compare its roles with the restored ones.
	Revoked Revoked `json:"revoked"`
}

// Encode gives it as it travels.
func (b Bequest) Encode() []byte {
	encoded, _ := json.Marshal(b) // of plain fields
	return encoded
}

// NoteRevoked keeps the latest comparison of a result's logins, and adds it to a report on that result.
func (p *Preparer) NoteRevoked(result *Result, revoked Revoked, report *api.Preparation) {
	p.locked(func() { result.revoked = revoked })
	report.Lineage = p.bequest(result).Encode()
}

// bequest returns what this replica would pass on to a result, which may be nil.
func (p *Preparer) bequest(result *Result) Bequest {
	own := p.opts.Replica.Cluster()
	b := Bequest{Lineage: own.Lineage}
	if result != nil {
		if b.Term < result.Cluster.Lineage.Term {
			b.Lineage = result.Cluster.Lineage
		}
		b.Archived, b.Secret = result.Cluster.Lineage.Archived, cmp.Or(own.Secret, result.Cluster.Secret)
		p.locked(func() { b.Revoked = result.revoked })
	}
	return b
}

// Inherit reads the Bequest with which a result is to be put in place. What that lacks is filled in as this replica knows it.
func (p *Preparer) Inherit(r *Result, encoded []byte) (b Bequest, err error) {
	if err := json.Unmarshal(encoded, &b); err != nil {
		return b, fmt.Errorf("reading a lineage: %w", err)
	}
	if b.Secret == "" && r.Cluster.Proposed {
		return b, api.Refuse(api.Code_CODE_INVALID, "this replica has lost the guard's password, and the member that has it is too old to pass it on")
	}
	b.Secret = cmp.Or(b.Secret, r.Cluster.Secret)
	if b.Revoked == nil {
		p.locked(func() { b.Revoked = r.revoked })
	}
	return b, nil
}
