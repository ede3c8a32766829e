package restore

import (
	"cmp"
	"encoding/base64"
	"errors"

	"cellmend/internal/postgres/envelope"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/server"
)

const (
	// Each backup has these notes. The number is the format's version.
	lineageNote, keysNote = "cellmend-lineage-2", "cellmend-keys-1"
	// Older backups have these in their place.
	firstLineageNote, secretNote = "cellmend-lineage-1", "cellmend-secret-1"
)

// Cluster is what a replica keeps of its shard beside the data. It is zero if the replica has lost that.
type Cluster struct {
	System  uint64
	Secret  server.Secret
	Lineage Lineage
	// Proposed says that the Secret is a new one, which no other replica knows yet.
	Proposed bool `json:",omitempty"`
}

// Notes returns those that let a backup be restored once every replica has lost its Cluster. None of them lets anyone log in.
func (c Cluster) Notes() map[string]string {
	return map[string]string{lineageNote: base64.RawURLEncoding.EncodeToString(c.Lineage.Encode()), keysNote: string(envelope.KeysOf(string(c.Secret)))}
}

// within completes a replica's own Cluster from a repository.
func (c Cluster) within(contents pgbackrest.Contents) (Cluster, error) {
	if c.System != 0 && c.System != contents.System {
		return c, errors.New("the repository holds another cluster under this shard's name")
	}
	var keys string
	// The newest backup need not have the highest term, since a region that was given up goes on taking them.
	for _, b := range contents.Backups {
		encoded, _ := base64.RawURLEncoding.DecodeString(cmp.Or(b.Notes[lineageNote], b.Notes[firstLineageNote])) // a backup that was taken by hand has none
		if noted, err := DecodeLineage(encoded); err == nil && noted.Term > c.Lineage.Term {
			c.System, c.Lineage, keys = contents.System, noted, b.Notes[keysNote]
		}
		c.Secret = cmp.Or(c.Secret, server.Secret(b.Notes[secretNote]))
	}
	if c.System == 0 {
		return c, errors.New("this replica has lost its data, and the repository has no backup that cellmend took")
	}
	// The first primary gives the guard's role the new secret, as it would after any other change to that role.
	if c.Proposed = c.Secret == ""; c.Proposed {
		c.Secret = server.Secret(envelope.Keys(keys).NewSecret())
	}
	return c, nil
}
