// Package joining lets a machine become a host with nothing but a token.
//
// An operator makes a token, and has the global store keep a signed grant for it. The token has a secret, the fleet's
// authorities and its engines. The machine makes a key, checks that it speaks to an agent under those authorities, and signs its
// application with the secret, which it never sends. The agent takes one of the grant's uses, adds the host to the roster, and
// signs its certificate. The grant also has the host's secrets, encrypted so that neither agents nor stores can read them.
package joining

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/password"
	"cellmend/internal/pki"
)

// Limits on a token.
const (
	MaxUses = 1000
	MaxLife = 365 * 24 * time.Hour
	// maxFileBytes bounds the files that it carries, with their names.
	maxFileBytes = 512 << 10
	// MaxTokenBytes is far above the length of one with a few authorities.
	MaxTokenBytes = 64 << 10
)

// tokenPrefix is followed by the body in base64, a dot, and the body's CRC-32.
const tokenPrefix = "cellmend-join-1."

// Token lets machines join.
type Token struct{ body *api.JoinToken }

// Text is the token as people and programs pass it on. It is a secret.
func (t Token) Text() string {
	body, _ := t.body.MarshalVT() // it has no type that can fail
	return fmt.Sprintf("%s%s.%08x", tokenPrefix, base64.RawURLEncoding.EncodeToString(body), crc32.ChecksumIEEE(body))
}

// ParseToken undoes Text.
func ParseToken(text string) (Token, error) {
	rest, ours := strings.CutPrefix(strings.TrimSpace(text), tokenPrefix)
	if !ours {
		return Token{}, fmt.Errorf("that is not a token of this version, which begins with %q: make one with `cellmend token create`", tokenPrefix)
	}
	encoded, sum, _ := strings.Cut(rest, ".")
	body, err := base64.RawURLEncoding.DecodeString(encoded)
	t := Token{new(api.JoinToken)}
	if err != nil || sum != fmt.Sprintf("%08x", crc32.ChecksumIEEE(body)) || t.body.UnmarshalVT(body) != nil {
		return Token{}, errors.New("the token is damaged or cut short: copy all of it, as one line")
	}
	return t, nil
}

func (t Token) derive(purpose string) []byte {
	key, _ := hkdf.Key(sha256.New, t.body.GetSecret(), nil, "cellmend join "+purpose, 32) // it refuses only a length that is out of range
	return key
}

func (t Token) key() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(t.derive("signature")) }

func (t Token) publicKey() []byte { return t.key()[ed25519.SeedSize:] }

// ID names the token, and is no secret.
func (t Token) ID() string { return idOf(t.publicKey()) }

func idOf(publicKey []byte) string {
	sum := sha256.Sum256(publicKey)
	return hex.EncodeToString(sum[:8])
}

func (t Token) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(t.derive("parcel")) // both fail only for another length of key or kind of cipher
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func (t Token) seal(p *api.Parcel) []byte {
	plain, _ := p.MarshalVT() // it has no type that can fail
	return t.cipher().Seal(nil, nil, plain, nil)
}

// open adds what a sealed parcel has to p.
func (t Token) open(sealed []byte, p *api.Parcel) error {
	plain, err := t.cipher().Open(nil, nil, sealed, nil)
	if err != nil {
		return fmt.Errorf("the agent sent secrets that were not made for this token: %w", err)
	}
	return p.UnmarshalVT(plain)
}

// Terms say what a token allows.
type Terms struct {
	// Cell is empty for any.
	Cell string
	Life time.Duration
	Uses int
	// BackupFiles, if set, is a directory of credentials for backups, which each machine gets.
	BackupFiles string
}

// NewToken makes a token and its grant, on a machine that has the fleet's password. Path is that of the configuration.
func NewToken(cfg *config.Config, path string, terms Terms) (Token, *api.Grant, error) {
	if terms.Uses < 1 || terms.Uses > MaxUses || terms.Life <= 0 || terms.Life > MaxLife {
		return Token{}, nil, fmt.Errorf("a token has from 1 to %d uses, and lasts for a time above zero and of at most %v", MaxUses, MaxLife)
	}
	if _, err := cfg.Cell(terms.Cell); terms.Cell != "" && err != nil {
		return Token{}, nil, err
	}
	if err := cfg.CheckTakesJoins(terms.Cell); err != nil {
		return Token{}, nil, err
	}
	secret, err := cfg.Password()
	if err != nil {
		return Token{}, nil, fmt.Errorf("a token carries hashes of the fleet's password, so make it where that file is: %w", err)
	}
	t := Token{&api.JoinToken{Fleet: cfg.Fleet, Secret: []byte(rand.Text() + rand.Text())}}
	if t.body.Authorities, err = pki.AuthorityCertificates(cfg.Certs); err != nil {
		return Token{}, nil, err
	}
	if t.body.Engines, err = enginesIn(path); err != nil {
		return Token{}, nil, err
	}
	shared, err := sharedParcel(cfg, path, terms)
	if err != nil {
		return Token{}, nil, err
	}
	grant := &api.Grant{
		Fleet: cfg.Fleet, Key: t.publicKey(), Cell: terms.Cell, ExpiresUnixMs: time.Now().Add(terms.Life).UnixMilli(), SharedParcel: t.seal(shared),
	}
	for use := range terms.Uses {
		// Each machine has a salt of its own, as with bundles.
		holder := fmt.Sprint(cfg.Fleet, "/", t.ID(), "/", use)
		own := &api.Parcel{Verifier: string(password.For(secret, holder))}
		if cfg.NeedsSHA2() {
			own.Sha2 = string(password.SHA2For(secret, holder))
		}
		grant.Parcels = append(grant.Parcels, t.seal(own))
	}
	return t, grant, nil
}

// enginesIn returns a file's engines, with their paths as they are written.
func enginesIn(path string) ([]byte, error) {
	text, err := config.ReadFile(path)
	if err != nil {
		return nil, err
	}
	written, err := config.Parse(path, text, "")
	if err != nil {
		return nil, err
	}
	return json.Marshal(written.Engines)
}

func sharedParcel(cfg *config.Config, path string, terms Terms) (*api.Parcel, error) {
	p := &api.Parcel{StoreFiles: map[string][]byte{}, BackupFiles: map[string][]byte{}}
	size := 0
	add := func(into map[string][]byte, name, file string) (err error) {
		if into[name], err = config.ReadFile(file); err == nil {
			if size += len(name) + len(into[name]); size > maxFileBytes {
				err = fmt.Errorf("a token can carry %d KiB of files, and %s is past that", maxFileBytes>>10, file)
			}
		}
		return err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	for _, cell := range cfg.Cells {
		e := cell.Store.External
		if e == nil || terms.Cell != "" && terms.Cell != cell.Name {
			continue
		}
		if terms.Cell == "" {
			return nil, fmt.Errorf("the hosts of cell %s need the key of its external store, which no other cell's may have: give --cell", cell.Name)
		}
		// As with bundles, a file that is not below the configuration's directory is left to the operator.
		for _, file := range []string{e.CAFile, e.CertFile, e.KeyFile} {
			if name, _ := filepath.Rel(dir, file); filepath.IsLocal(name) {
				err = errors.Join(err, add(p.StoreFiles, name, file))
			}
		}
	}
	if err != nil || terms.BackupFiles == "" {
		return p, err
	}
	err = fs.WalkDir(os.DirFS(terms.BackupFiles), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return add(p.BackupFiles, name, filepath.Join(terms.BackupFiles, name))
	})
	if err != nil {
		return nil, fmt.Errorf("the backups' files in %s: %w", terms.BackupFiles, err)
	}
	return p, nil
}
