// Package parcel has what the courier and a node tell each other.
package parcel

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
)

// Role is one of the two containers of a node's pod. They are apart so that no database can read an agent's or a store's key.
type Role string

// The roles also name the files of a node's Secret, and the folders of its disk.
const (
	Control Role = "control"
	Host    Role = "host"
)

// Port is where a role's supervisor serves its Report, on the node's address.
func (r Role) Port() string { return map[Role]string{Control: "7404", Host: "7405"}[r] }

// Delivery is all that one role needs on one node. It lies on the node's disk, so that nothing there needs the API.
type Delivery struct {
	// Fleet is made at random when the fleet is founded.
	Fleet string `json:"fleet"`
	// Moves counts the fleet's parts that have moved, so a lower count tells of an outdated copy of the fleet's Secret.
	Moves int `json:"moves,omitempty"`

	// The control role gets the machine's bundle, and the parts to run from it.
	Files Files  `json:"files,omitempty"`
	Units []Unit `json:"units,omitempty"`

	// The host role gets the arguments of `cellmend join`. It has a token only until it has joined.
	Cell    string   `json:"cell,omitempty"`
	Address string   `json:"address,omitempty"`
	Agents  []string `json:"agents,omitempty"`
	Token   string   `json:"token,omitempty"`
}

// Unit is a store's member or an agent. It is restarted if any field changes.
type Unit struct {
	// Kind is the command of cellmend that runs it.
	Kind string `json:"kind"`
	Name string `json:"name"`
	// Data names a member's folder, and Store is the digest of the store that it is to run with.
	Data  string `json:"data,omitempty"`
	Store string `json:"store,omitempty"`
}

// Report is what a supervisor says of itself. It has no secret.
type Report struct {
	// Delivery is the Digest of the one that it runs with, and Programs the image that its programs came from.
	Delivery string `json:"delivery"`
	Programs string `json:"programs"`
	// Fleet and Moves are that delivery's.
	Fleet string `json:"fleet,omitempty"`
	Moves int    `json:"moves,omitempty"`
	// Upgraded says that the programs have changed since its container started, so that replicas may run older ones.
	Upgraded bool `json:"upgraded,omitempty"`
	// Revision is that of its pod's template.
	Revision string `json:"revision"`
	// Host is the name under which the node has joined. NeedsToken says that it has tried to join, and is no host yet.
	Host       string `json:"host,omitempty"`
	NeedsToken bool   `json:"needs_token,omitempty"`
}

const version = 1

type envelope struct {
	Version int             `json:"version"`
	Body    json.RawMessage `json:"body"`
}

// Seal encodes a value with a version. Equal values give equal bytes, and gzip adds a checksum.
func Seal(value any) ([]byte, error) {
	body, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	var sealed bytes.Buffer
	w := gzip.NewWriter(&sealed)
	if err := json.NewEncoder(w).Encode(envelope{version, body}); err != nil {
		return nil, err
	}
	err = w.Close()
	return sealed.Bytes(), err
}

// Open decodes what Seal made.
func Open(sealed []byte, value any) error {
	r, err := gzip.NewReader(bytes.NewReader(sealed))
	if err != nil {
		return fmt.Errorf("it is damaged: %w", err)
	}
	text, err := io.ReadAll(r)
	if err != nil {
		return fmt.Errorf("it is damaged: %w", err)
	}
	var e envelope
	if err := json.Unmarshal(text, &e); err != nil {
		return err
	}
	if e.Version != version {
		return fmt.Errorf("it has version %d, and this program reads version %d: install the image that wrote it", e.Version, version)
	}
	return json.Unmarshal(e.Body, value)
}

// Digest is a short name for some bytes.
func Digest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:12])
}
