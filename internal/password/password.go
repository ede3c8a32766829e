// Package password checks the fleet's database password on machines that must not have it.
//
// A host gets only a verifier, in the form that PostgreSQL stores (RFC 5802 and 5803). With that a replica can check
// a client's password, and give it to a new cluster, but can't log in anywhere.
package password

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/xdg-go/stringprep"
)

// rounds is PostgreSQL's default.
const rounds = 4096

// Verifier is a password as SCRAM-SHA-256$rounds:salt$stored key:server key.
type Verifier string

// Derive returns a password's verifier. The same salt and rounds give the same one.
func Derive(password string, salt []byte, rounds int) Verifier {
	secret := salted(password, salt, rounds)
	stored, encode := sha256.Sum256(sign(secret, []byte("Client Key"))), base64.StdEncoding.EncodeToString
	return Verifier(fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", rounds, encode(salt), encode(stored[:]), encode(sign(secret, []byte("Server Key")))))
}

func salted(password string, salt []byte, rounds int) []byte {
	if prepared, err := stringprep.SASLprep.Prepare(password); err == nil { // clients take any other password as it is
		password = prepared
	}
	secret, _ := pbkdf2.Key(sha256.New, password, salt, rounds, sha256.Size) // it refuses only a key length that is out of range
	return secret
}

func sign(key, text []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(text)
	return mac.Sum(nil)
}

// storedKey is the digest of the client's key.
func (v Verifier) storedKey() []byte {
	encoded, _, _ := strings.Cut(string(v[strings.LastIndex(string(v), "$")+1:]), ":")
	key, _ := base64.StdEncoding.DecodeString(encoded) // Anything else matches no key.
	return key
}

// For returns the verifier for one holder. Each has a salt of its own, since
// a server learns enough from a login to log in wherever the salt is the same.
func For(password, holder string) Verifier { return Derive(password, saltOf(holder), rounds) }

func saltOf(holder string) []byte { return sum([]byte(holder))[:16] }

// Checker tells the password from others. It is safe for concurrent use.
type Checker struct {
	verifier func() Verifier
	salt     []byte
	rounds   int
	// digest is that of the password, once it is known. It spares each later login the rounds.
	digest atomic.Pointer[[sha256.Size]byte]
}

// Known returns the Checker of a holder that has the password itself.
func Known(password, holder string) *Checker {
	c := &Checker{verifier: sync.OnceValue(func() Verifier { return For(password, holder) }), salt: saltOf(holder), rounds: rounds}
	digest := sha256.Sum256([]byte(password))
	c.digest.Store(&digest)
	return c
}

// Parse returns the Checker of a holder that has only a verifier.
func Parse(v Verifier) (*Checker, error) {
	parts := regexp.MustCompile(`^SCRAM-SHA-256\$([1-9]\d{0,6}):([\w+/=]+)\$[\w+/]{43}=:[\w+/]{43}=$`).FindStringSubmatch(string(v))
	if parts == nil {
		return nil, errors.New("it is not a SCRAM-SHA-256 verifier")
	}
	rounds, _ := strconv.Atoi(parts[1]) // it has only digits
	salt, err := base64.StdEncoding.DecodeString(parts[2])
	return &Checker{verifier: func() Verifier { return v }, salt: salt, rounds: rounds}, err
}

// Verifier is what a new database is to store.
func (c *Checker) Verifier() Verifier { return c.verifier() }

// Admits reports whether a client has given the password.
func (c *Checker) Admits(given []byte) bool {
	digest := sha256.Sum256(given)
	if known := c.digest.Load(); known != nil {
		return subtle.ConstantTimeCompare(known[:], digest[:]) == 1
	}
	if !hmac.Equal([]byte(Derive(string(given), c.salt, c.rounds)), []byte(c.verifier())) {
		return false
	}
	c.digest.Store(&digest)
	return true
}
