// Package handshake lets a gateway prove to a replica that a client has its certificate's key.
//
// A client's TLS ends at the gateway, and a certificate is public. If the gateway's word were enough for the method cert, whoever had
// its key could log in as anybody. But a TLS 1.3 client signs the whole handshake, which includes the gateway's own certificate.
// The gateway's [Recorder] keeps those messages, and the replica checks the signature with [Verify]. RFC 8446 has the formats.
//
// The messages hold no secret. Like a session's ticket, they serve only the gateway to which the client really spoke.
package handshake

import (
	"bytes"
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"net"
	"slices"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/crypto/cryptobyte"
)

// MaxBytes bounds what is kept of each side of a handshake.
const MaxBytes = 32 << 10

// The types of records.
const handshakeRecord, encryptedRecord = 22, 23

// Recorder is the connection beneath one TLS server. It keeps what passes until Finish.
type Recorder struct {
	net.Conn
	received, sent []byte
	secrets        bytes.Buffer
	finished       bool
}

// Server is tls.Server.
func (r *Recorder) Server(conn net.Conn, config *tls.Config) *tls.Conn {
	r.Conn, config = conn, config.Clone()
	config.KeyLogWriter = &r.secrets
	return tls.Server(r, config)
}

func (r *Recorder) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	r.keep(&r.received, p[:max(n, 0)])
	return n, err
}

func (r *Recorder) Write(p []byte) (int, error) {
	n, err := r.Conn.Write(p)
	r.keep(&r.sent, p[:max(n, 0)])
	return n, err
}

func (r *Recorder) keep(side *[]byte, p []byte) {
	if !r.finished {
		*side = append(*side, p[:min(len(p), MaxBytes-len(*side))]...)
	}
}

// Finish forgets the secrets, and returns the messages up to the client's signature. It returns nil unless a TLS 1.3 client has shown a
// certificate. Nothing may use the connection meanwhile.
func (r *Recorder) Finish(state tls.ConnectionState) []byte {
	defer func() { *r = Recorder{Conn: r.Conn, finished: true} }()
	if state.Version != tls.VersionTLS13 || len(state.PeerCertificates) == 0 {
		return nil
	}
	client := split(decrypt(r.received, state.CipherSuite, r.secret("CLIENT_HANDSHAKE_TRAFFIC_SECRET")))
	server := split(decrypt(r.sent, state.CipherSuite, r.secret("SERVER_HANDSHAKE_TRAFFIC_SECRET")))
	var retry []byte
	// If the server asked for another hello, a hash stands for the first.
	if len(client) > 1 && len(server) > 0 && client[1][0] == clientHello {
		sum := digest(hashOf(state.CipherSuite), client[0])
		retry, client, server = slices.Concat([]byte{messageHash, 0, 0, byte(len(sum))}, sum, server[0]), client[1:], server[1:]
	}
	const hello, chain, signature = 0, 1, 2
	if len(client) <= signature {
		return nil
	}
	return slices.Concat(retry, client[hello], bytes.Join(server, nil), client[chain], client[signature])
}

// secret finds one in the key log, whose lines have a label, the client's random number and a secret.
func (r *Recorder) secret(label string) []byte {
	for line := range strings.Lines(r.secrets.String()) {
		if words := strings.Fields(line); len(words) == 3 && words[0] == label {
			secret, _ := hex.DecodeString(words[2]) // a wrong one opens no record
			return secret
		}
	}
	return nil
}

func hashOf(suite uint16) crypto.Hash {
	if suite == tls.TLS_AES_256_GCM_SHA384 {
		return crypto.SHA384
	}
	return crypto.SHA256
}

// keysOf derives what protects one side's records.
func keysOf(suite uint16, secret []byte) (_ cipher.AEAD, iv []byte, _ error) {
	expand := func(label string, size int) []byte {
		info := string([]byte{0, byte(size), byte(len(label))}) + label + "\x00"
		key, _ := hkdf.Expand(hashOf(suite).New, secret, info, size) // it fails only for a far greater size
		return key
	}
	const ivSize, shortKey, longKey = 12, 16, 32
	size := longKey
	switch iv = expand("tls13 iv", ivSize); suite {
	case tls.TLS_CHACHA20_POLY1305_SHA256:
		aead, err := chacha20poly1305.New(expand("tls13 key", size))
		return aead, iv, err
	case tls.TLS_AES_128_GCM_SHA256:
		size = shortKey
	}
	block, err := aes.NewCipher(expand("tls13 key", size))
	if err != nil {
		return nil, nil, err
	}
	aead, err := cipher.NewGCM(block)
	return aead, iv, err
}

// decrypt returns the handshake messages in one side's records. Later records have another key, and end it.
func decrypt(records cryptobyte.String, suite uint16, secret []byte) (messages []byte) {
	const typeAndVersion, headerSize, numberAt = 3, 5, 4
	aead, iv, err := keysOf(suite, secret)
	for number := uint64(0); err == nil; {
		var body cryptobyte.String
		record := records
		switch {
		case !records.Skip(typeAndVersion) || !records.ReadUint16LengthPrefixed(&body):
			return messages
		case record[0] == handshakeRecord:
			messages = append(messages, body...)
		case record[0] == encryptedRecord:
			nonce := binary.BigEndian.AppendUint64(make([]byte, numberAt), number)
			subtle.XORBytes(nonce, nonce, iv)
			body, err = aead.Open(nil, nonce, body, record[:headerSize])
			// The content is followed by its type, and any padding.
			if content, ok := bytes.CutSuffix(bytes.TrimRight(body, "\x00"), []byte{handshakeRecord}); ok {
				messages = append(messages, content...)
			}
			number++
		}
	}
	return messages
}
