package password

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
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

// Challenge gives what a client needs for a proof, as rounds:salt.
func (c *Checker) Challenge() string {
	return fmt.Sprintf("%d:%s", c.rounds, base64.StdEncoding.EncodeToString(c.salt))
}

// AdmitsProof reports whether a client has made a proof with the password, for the connection that binding stands for.
func (c *Checker) AdmitsProof(proof string, binding []byte) bool {
	key, err := base64.StdEncoding.DecodeString(proof)
	stored := c.Verifier().storedKey()
	subtle.XORBytes(key, key, sign(stored, binding))
	sum := sha256.Sum256(key)
	return err == nil && subtle.ConstantTimeCompare(sum[:], stored) == 1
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
	stored := sha256.Sum256(key)
	proof := sign(stored[:], binding)
	subtle.XORBytes(proof, proof, key)
	return base64.StdEncoding.EncodeToString(proof), nil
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
