package password

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"sync"
)

// A client can show that it has the password without sending it, as in SCRAM. Its proof is its key for the server's salt, masked by a
// signature of the connection. Only a server that has the verifier for that salt can take the mask off, and a proof is worth nothing on
// another connection. So a host learns only a key to its own machine, whichever salt it names.

const (
	// maxRounds bounds the work that a server can ask of a client.
	maxRounds = 1 << 20
	// maxSalts bounds the keys that a Prover remembers. A fleet has a salt for each machine.
	maxSalts = 4096
)

// Key is what a client derives from its password. RFC 5802 calls it ClientKey.
type Key [sha256.Size]byte

// Prove masks the key with a signature of some text. RFC 5802 calls the text AuthMessage, and the result ClientProof.
func (k Key) Prove(text []byte) []byte {
	proof := sign(sum(k[:]), text)
	subtle.XORBytes(proof, proof, k[:])
	return proof
}

// KeyOf takes the mask off a proof of some text. It reports whether the key is that of the verifier's password.
func (v Verifier) KeyOf(proof, text []byte) (key Key, right bool) {
	stored := v.storedKey()
	subtle.XORBytes(key[:], proof, sign(stored, text))
	if len(proof) != len(key) || subtle.ConstantTimeCompare(sum(key[:]), stored) != 1 {
		return Key{}, false
	}
	return key, true
}

// Countersign shows a client that the server has the verifier. RFC 5802 calls the result ServerSignature.
func (v Verifier) Countersign(text []byte) []byte {
	key, _ := base64.StdEncoding.DecodeString(string(v[strings.LastIndex(string(v), ":")+1:])) // The client judges the signature.
	return sign(key, text)
}

// Challenge gives what a client needs for a proof, as rounds:salt.
func (c *Checker) Challenge() string {
	return fmt.Sprintf("%d:%s", c.rounds, base64.StdEncoding.EncodeToString(c.salt))
}

// AdmitsProof reports whether a client has made a proof with the password, for the connection that binding stands for.
func (c *Checker) AdmitsProof(proof string, binding []byte) bool {
	decoded, err := base64.StdEncoding.DecodeString(proof)
	_, right := c.Verifier().KeyOf(decoded, binding)
	return err == nil && right
}

// Prover makes proofs of a password. It is safe for concurrent use.
type Prover struct {
	Password string

	mu sync.Mutex
	// keys has the client's key for each challenge, which takes a millisecond or so to derive.
	keys map[string][]byte
}

// Prove answers a Challenge, on the connection that binding stands for.
func (p *Prover) Prove(challenge string, binding []byte) (string, error) {
	key, err := p.key(challenge)
	if err != nil {
		return "", err
	}
	return base64.StdEncoding.EncodeToString(Key(key).Prove(binding)), nil
}

func (p *Prover) key(challenge string) ([]byte, error) {
	p.mu.Lock()
	key := p.keys[challenge]
	p.mu.Unlock()
	if key != nil {
		return key, nil
	}
	var asked int
	var encoded string
	_, unread := fmt.Sscanf(challenge, "%d:%88s", &asked, &encoded)
	salt, undecoded := base64.StdEncoding.DecodeString(encoded)
	if unread != nil || undecoded != nil || asked < rounds || asked > maxRounds || len(challenge) > 100 {
		return nil, errors.New("the server's challenge is not one that cellmend makes")
	}
	key = sign(salted(p.Password, salt, asked), []byte("Client Key"))
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.keys == nil || len(p.keys) == maxSalts {
		p.keys = map[string][]byte{}
	}
	p.keys[challenge] = key
	return key, nil
}
