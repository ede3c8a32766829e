package envelope

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
)

// Keys open the envelopes in a shard's catalog, which hold nothing that its files do not. They give away neither the shard's secret,
// which is also a password, nor the key of any other Kind. So a backup may carry them. They are in hexadecimal.
type Keys string

// keysMark comes before the Keys in a secret that has inherited them.
const keysMark = "_"

func cataloged() []Kind { return []Kind{Rules, Note} }

// KeysOf returns those of a secret.
func KeysOf(secret string) (keys Keys) {
	for _, kind := range cataloged() {
		keys += Keys(hex.EncodeToString(kind.key(secret)))
	}
	return keys
}

// NewSecret returns a random secret that has these keys, for a shard whose own has been lost.
func (keys Keys) NewSecret() string { return rand.Text() + keysMark + string(keys) }

// HasInheritedKeys reports whether a secret is from NewSecret.
func HasInheritedKeys(secret string) bool { return strings.Contains(secret, keysMark) }

func (k Kind) key(secret string) []byte {
	_, encoded, _ := strings.Cut(secret, keysMark)
	inherited, _ := hex.DecodeString(encoded) // damaged keys open nothing
	if i := slices.Index(cataloged(), k); i >= 0 && len(inherited) >= (i+1)*sha256.Size {
		return inherited[i*sha256.Size:][:sha256.Size]
	}
	key := sha256.Sum256([]byte(k.prefix() + secret))
	return key[:]
}
