package handshake

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"
)

// The types of messages. Each begins with its type, and three bytes of length.
const (
	clientHello, serverHello, encryptedExtensions            = 1, 2, 8
	certificate, certificateRequest, certificateVerify, done = 11, 13, 15, 20
	messageHash                                              = 254

	headBytes = 4
)

var errMalformed = errors.New("there is no whole TLS 1.3 handshake")

// split returns whole messages, with their heads.
func split(text cryptobyte.String) (messages [][]byte) {
	for {
		var body cryptobyte.String
		whole := text
		if !text.Skip(1) || !text.ReadUint24LengthPrefixed(&body) {
			return messages
		}
		messages = append(messages, whole[:headBytes+len(body)])
	}
}

func digest(hash crypto.Hash, text []byte) []byte {
	h := hash.New()
	h.Write(text)
	return h.Sum(nil)
}

// Verify checks that a client's key has signed what a Recorder gave, and returns the chain of the server that the client spoke to.
// A client signs only once that server has shown that it has the chain's key.
func Verify(recorded []byte, client *x509.Certificate) (server []*x509.Certificate, _ error) {
	order := []byte{serverHello, encryptedExtensions, certificateRequest, certificate, certificateVerify, done, certificate, certificateVerify}
	const serverChain, serverDone, clientSignature = 3, 5, 7
	all := split(recorded)
	last := all[max(0, len(all)-len(order)):]
	if !slices.EqualFunc(last, order, func(message []byte, kind byte) bool { return message[0] == kind }) {
		return nil, errMalformed
	}
	hash := crypto.SHA256
	if len(last[serverDone]) == headBytes+crypto.SHA384.Size() {
		hash = crypto.SHA384
	}
	var scheme uint16
	var signature cryptobyte.String
	if body := cryptobyte.String(last[clientSignature][headBytes:]); !body.ReadUint16(&scheme) || !body.ReadUint16LengthPrefixed(&signature) {
		return nil, errMalformed
	}
	purpose := []byte(strings.Repeat(" ", 64) + "TLS 1.3, client CertificateVerify\x00")
	signed := slices.Concat(purpose, digest(hash, slices.Concat(all[:len(all)-1]...)))
	if err := client.CheckSignature(algorithmOf(tls.SignatureScheme(scheme)), signed, signature); err != nil {
		return nil, err
	}
	return parseChain(last[serverChain][headBytes:])
}

// algorithmOf knows the schemes that TLS 1.3 allows. Any other fails the check of a signature.
func algorithmOf(scheme tls.SignatureScheme) x509.SignatureAlgorithm {
	return map[tls.SignatureScheme]x509.SignatureAlgorithm{
		tls.ECDSAWithP256AndSHA256: x509.ECDSAWithSHA256, tls.PSSWithSHA256: x509.SHA256WithRSAPSS,
		tls.ECDSAWithP384AndSHA384: x509.ECDSAWithSHA384, tls.PSSWithSHA384: x509.SHA384WithRSAPSS,
		tls.ECDSAWithP521AndSHA512: x509.ECDSAWithSHA512, tls.PSSWithSHA512: x509.SHA512WithRSAPSS,
		tls.Ed25519: x509.PureEd25519,
	}[scheme]
}

func parseChain(body cryptobyte.String) (chain []*x509.Certificate, _ error) {
	var context, entries cryptobyte.String
	if !body.ReadUint8LengthPrefixed(&context) || !body.ReadUint24LengthPrefixed(&entries) {
		return nil, errMalformed
	}
	for !entries.Empty() {
		var der, extensions cryptobyte.String
		if !entries.ReadUint24LengthPrefixed(&der) || !entries.ReadUint16LengthPrefixed(&extensions) {
			return nil, errMalformed
		}
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		chain = append(chain, cert)
	}
	return chain, nil
}
