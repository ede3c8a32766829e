// Package envelope encrypts what a primary leaves for its successors in the catalog, where every role can read it.
package envelope

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
)

// Kind names what an envelope holds. A sealed text is "cellmend", the kind, the format's version, a colon, and the ciphertext in base64.
type Kind string

// Rules and Note are the kinds that the catalog holds.
const (
	Rules Kind = "access rules"
	Note  Kind = "note"
)

const version = "1"

// ErrForeign means that a text was not sealed as this kind, with this secret.
var ErrForeign = errors.New("this shard did not seal the text")

func (k Kind) prefix() string { return "cellmend " + string(k) + " " }

// Seal returns a text that needs no quoting in SQL.
func (k Kind) Seal(plain []byte, secret string) (string, error) {
	aead, err := k.cipher(secret)
	if err != nil {
		return "", err
	}
	return k.prefix() + version + ":" + base64.StdEncoding.EncodeToString(aead.Seal(nil, nil, plain, nil)), nil
}

// Open undoes Seal.
func (k Kind) Open(text, secret string) ([]byte, error) {
	rest, ours := strings.CutPrefix(text, k.prefix())
	if !ours {
		return nil, ErrForeign
	}
	found, encoded, _ := strings.Cut(rest, ":")
	if found != version {
		return nil, fmt.Errorf("format version %.20q of the shard's %s is unknown: this build reads version %s", found, k, version)
	}
	aead, err := k.cipher(secret)
	if err != nil {
		return nil, err
	}
	sealed, _ := base64.StdEncoding.DecodeString(encoded) // what is left of a damaged text does not open
	plain, err := aead.Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, ErrForeign
	}
	return plain, nil
}

func (k Kind) cipher(secret string) (cipher.AEAD, error) {
	block, err := aes.NewCipher(k.key(secret))
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
