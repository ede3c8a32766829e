package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/go-sql-driver/mysql"
)

// The first byte of a server's message.
const (
	OK        = 0x00
	MoreAuth  = 0x01
	LocalFile = 0xfb
	// EOF ends a result's columns or rows. In a login it asks the client to use another plugin.
	EOF = 0xfe
	Err = 0xff
)

// The first byte of a client's command.
const (
	ComQuit            = 0x01
	ComInitDB          = 0x02
	ComQuery           = 0x03
	ComFieldList       = 0x04
	ComStatistics      = 0x09
	ComProcessKill     = 0x0c
	ComPing            = 0x0e
	ComChangeUser      = 0x11
	ComBinlogDump      = 0x12
	ComRegisterReplica = 0x15
	ComPrepare         = 0x16
	ComExecute         = 0x17
	ComLongData        = 0x18
	ComCloseStatement  = 0x19
	ComResetStatement  = 0x1a
	ComSetOption       = 0x1b
	ComFetch           = 0x1c
	ComBinlogDumpGTID  = 0x1e
	ComResetConnection = 0x1f
)

// Capabilities are what a server offers in its greeting, and a client chooses in its reply.
type Capabilities uint32

// The capabilities that the guard reads, sets or clears.
const (
	LongPassword     Capabilities = 1 << 0
	Compress         Capabilities = 1 << 5
	Protocol41       Capabilities = 1 << 9
	TLS              Capabilities = 1 << 11
	SecureConnection Capabilities = 1 << 15
	MultiStatements  Capabilities = 1 << 16
	PluginAuth       Capabilities = 1 << 19
	DeprecateEOF     Capabilities = 1 << 24
	OptionalMetadata Capabilities = 1 << 25
	CompressZstd     Capabilities = 1 << 26
	QueryAttributes  Capabilities = 1 << 27
)

// NonceBytes is the length of a login's challenge.
const NonceBytes = 20

// Greeting is a server's first message.
type Greeting []byte

// Offsets in a greeting, from the end of the server's version.
const (
	nonceHeadAt, nonceHeadBytes = 4, 8
	lowCapabilitiesAt           = 13
	highCapabilitiesAt          = 18
	nonceLengthAt               = 20
	nonceTailAt                 = 31
	fieldBytes                  = nonceTailAt + NonceBytes - nonceHeadBytes + 1

	protocolVersion = 10
)

// NewGreeting returns one that asks for caching_sha2_password.
func NewGreeting(version string, nonce []byte) Greeting {
	g := Greeting(slices.Concat([]byte{protocolVersion}, []byte(version), make([]byte, 1+fieldBytes), []byte("caching_sha2_password\x00")))
	fields := g.fields()
	copy(fields[nonceHeadAt:], nonce[:nonceHeadBytes])
	copy(fields[nonceTailAt:], nonce[nonceHeadBytes:NonceBytes])
	fields[nonceLengthAt] = NonceBytes + 1
	g.Offer(LongPassword|Protocol41|SecureConnection|PluginAuth, 0)
	return g
}

// ParseGreeting returns a copy of a message that is a greeting.
func ParseGreeting(message []byte) (Greeting, error) {
	if err := ErrorIn(message); err != nil {
		return nil, err
	}
	if len(Greeting(message).fields()) < fieldBytes || message[0] != protocolVersion {
		return nil, errors.New("the server's greeting is malformed")
	}
	return slices.Clone(message), nil
}

func (g Greeting) fields() []byte {
	_, fields, _ := bytes.Cut(g, []byte{0})
	return fields
}

// Offer adds some capabilities, and withdraws others.
func (g Greeting) Offer(added, withdrawn Capabilities) {
	low, high := g.fields()[lowCapabilitiesAt:], g.fields()[highCapabilitiesAt:]
	offered := Capabilities(binary.LittleEndian.Uint16(low)) | Capabilities(binary.LittleEndian.Uint16(high))<<16
	offered = offered&^withdrawn | added
	binary.LittleEndian.PutUint16(low, uint16(offered))
	binary.LittleEndian.PutUint16(high, uint16(offered>>16))
}

// Session is the id of the connection, by which it can be killed.
func (g Greeting) Session() uint32 { return binary.LittleEndian.Uint32(g.fields()) }

// Nonce is the greeting's challenge.
func (g Greeting) Nonce() []byte {
	return slices.Concat(g.fields()[nonceHeadAt:][:nonceHeadBytes], g.fields()[nonceTailAt:][:NonceBytes-nonceHeadBytes])
}

// NumberBytes is the length of a packed number that begins with a byte. If it is more than one, the rest are the number.
func NumberBytes(first byte) int {
	switch first {
	case 0xfc:
		return 3
	case 0xfd:
		return 4
	case 0xfe:
		return 9
	}
	return 1
}

// Success is the message that ends a command with nothing to say.
func Success() []byte { return []byte{OK, 0, 0, 2, 0, 0, 0} }

// Failure is the message that ends a command or a login with an error.
func Failure(number uint16, state, text string) []byte {
	if state != "" {
		state = "#" + state
	}
	return append(binary.LittleEndian.AppendUint16([]byte{Err}, number), state+text...)
}

// ErrorIn returns the error that a server's message reports, or nil.
func ErrorIn(message []byte) error {
	if len(message) == 0 {
		return errors.New("the server sent an empty message")
	}
	if message[0] != Err || len(message) < 3 {
		return nil
	}
	failure, text := &mysql.MySQLError{Number: binary.LittleEndian.Uint16(message[1:])}, message[3:]
	if len(text) > len(failure.SQLState) && text[0] == '#' {
		text = text[1+copy(failure.SQLState[:], text[1:]):]
	}
	failure.Message = string(text)
	return failure
}

// WriteValue answers a query with one row of one text, of under 251 bytes.
func (c *Conn) WriteValue(value string) error {
	const column = "\x03def\x00\x00\x00\x01v\x00\x0c\xff\x00\xff\x00\x00\x00\xfd\x00\x00\x00\x00\x00"
	end := []byte{EOF, 0, 0, 2, 0}
	return errors.Join(c.Write([]byte{1}), c.Write([]byte(column)), c.Write(end), c.Write([]byte{byte(len(value))}, []byte(value)), c.Write(end))
}
