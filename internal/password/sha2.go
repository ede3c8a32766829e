package password

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
)

// SHA2 is a password as MySQL's caching_sha2_password stores it. Like a Verifier, it is not enough to log in with.
type SHA2 string

const (
	sha2Rounds    = 5000
	sha2SaltBytes = 20
)

// SHA2For returns the hash for one holder.
func SHA2For(password, holder string) SHA2 {
	salt := hex.EncodeToString(sum([]byte(holder)))[:sha2SaltBytes]
	return SHA2(fmt.Sprintf("$A$%03X$%s%s", sha2Rounds/1000, salt, cryptText(shaCrypt([]byte(password), []byte(salt)))))
}

func sum(parts ...[]byte) []byte {
	digest := sha256.Sum256(slices.Concat(parts...))
	return digest[:]
}

// shaCrypt is the SHA-256 scheme of crypt(3). Libraries for that cut the salt to 16 bytes, and MySQL's has 20.
func shaCrypt(password, salt []byte) []byte {
	stretch := func(digest []byte, length int) []byte { return bytes.Repeat(digest, length/len(digest)+1)[:length] }
	alternate := sum(password, salt, password)
	first := [][]byte{password, salt, stretch(alternate, len(password))}
	for bits := len(password); bits > 0; bits >>= 1 {
		first = append(first, [][]byte{password, alternate}[bits&1])
	}
	digest := sum(first...)
	password = stretch(sum(bytes.Repeat(password, len(password))), len(password))
	salt = stretch(sum(bytes.Repeat(salt, 16+int(digest[0]))), len(salt))
	for round := range sha2Rounds {
		parts := [][]byte{digest, salt, password, password}
		if round%2 == 1 {
			parts[0], parts[3] = password, digest
		}
		if round%3 == 0 {
			parts[1] = nil
		}
		if round%7 == 0 {
			parts[2] = nil
		}
		digest = sum(parts...)
	}
	return digest
}

// cryptText writes a digest in crypt(3)'s alphabet and order of bytes.
func cryptText(digest []byte) (text []byte) {
	const alphabet = "./0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	put := func(high, middle, low byte, letters int) {
		bits := int(high)<<16 | int(middle)<<8 | int(low)
		for range letters {
			text, bits = append(text, alphabet[bits%64]), bits/64
		}
	}
	for i := range 10 {
		put(digest[21*i%30], digest[(21*i+10)%30], digest[(21*i+20)%30], 4)
	}
	put(0, digest[31], digest[30], 3)
	return text
}
