package pool

import (
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// maxBoundCalls bounds the calls of set_config in one statement whose names are parameters.
const maxBoundCalls = 64

// boundCall is a call of set_config whose name is a parameter of the client's statement. Drivers send those for a tenant or a role.
type boundCall struct {
	// name is that parameter's number. local is that of the third argument, or 0 if that is no parameter, and isLocal is then its value.
	name, local int
	isLocal     bool
}

// parameter takes a parameter such as $1 if one is next, and returns its number, or else 0.
func (l *lexer) parameter() int {
	l.skipBlanks()
	digits, found := strings.CutPrefix(l.rest, "$")
	rest := strings.TrimLeft(digits, "0123456789")
	number, err := strconv.Atoi(digits[:len(digits)-len(rest)])
	if !found || err != nil || number == 0 {
		return 0
	}
	l.rest = rest
	return number
}

// boundEffect is the effect of such calls, given the body of a Bind. A body that is cut short pins the session.
func boundEffect(calls []boundCall, body []byte) effect {
	var bind pgproto3.Bind
	if bind.Decode(body) != nil {
		return pinning("a set_config whose parameters are too long")
	}
	value := func(number int) string {
		if number < 1 || number > len(bind.Parameters) {
			return ""
		}
		return strings.ToLower(string(bind.Parameters[number-1]))
	}
	var s scanner
	for _, call := range calls {
		// In the binary format any byte but 0 is true, and "\x01" is no text for false.
		local := value(call.local)
		s.setting(value(call.name), call.isLocal || local == "t" || local == "true" || local == "\x01")
	}
	return s.effect
}
