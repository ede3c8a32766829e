package command

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidwall/redcon"
)

// The Go client's two commands. "ATTACH fleet shard [WAIT]" returns an index for
// ID.Since if the replica serves that shard, and with WAIT gives it a moment to.
// "ONCE session seq pending since COMMAND..." is a write with an ID.
const (
	Attach     = "ATTACH"
	AttachWait = "WAIT"
	Once       = "ONCE"
)

const onceWords = 5

// errorPrefix begins the error reply for an outcome.
func errorPrefix(o Outcome) string {
	switch o {
	case Refused:
		return "REFUSED "
	case Retry:
		return "REFUSED RETRY "
	case Declined:
		return "REFUSED RETRY DECLINED "
	case Forgotten:
		return "UNKNOWN FORGOTTEN "
	default:
		return "UNKNOWN "
	}
}

func parseError(text string) Reply {
	for _, o := range []Outcome{Declined, Retry, Refused, Forgotten, Unknown} {
		if reason, ok := strings.CutPrefix(text, errorPrefix(o)); ok {
			return Reply{Outcome: o, Reason: reason}
		}
	}
	return Reply{Outcome: Unknown, Reason: text}
}

// AppendError writes an error reply that begins with its outcome.
func AppendError(buf []byte, outcome Outcome, reason string) []byte {
	return redcon.AppendError(buf, errorPrefix(outcome)+reason)
}

// AppendReply writes the reply to a request.
func AppendReply(buf []byte, op Op, r *Reply) []byte {
	switch {
	case r.Outcome != Done:
		return AppendError(buf, r.Outcome, r.Reason)
	case op == Set:
		return redcon.AppendOK(buf)
	case op != Get:
		return redcon.AppendInt(buf, r.Int)
	case r.Found:
		return redcon.AppendBulkString(buf, r.Value)
	default:
		return redcon.AppendNull(buf)
	}
}

// AppendWords writes a command, or a reply that is a list of strings.
func AppendWords(buf []byte, words ...string) []byte {
	buf = redcon.AppendArray(buf, len(words))
	for _, word := range words {
		buf = redcon.AppendBulkString(buf, word)
	}
	return buf
}

// AppendRequest writes a request.
func AppendRequest(buf []byte, r *Request) []byte {
	var digits [20]byte
	words := 2
	if r.Op == Set || r.Op == IncrBy {
		words++
	}
	if id := r.ID; id.Session == 0 {
		buf = redcon.AppendArray(buf, words)
	} else {
		buf = redcon.AppendBulkString(redcon.AppendArray(buf, onceWords+words), Once)
		for _, field := range [...]uint64{id.Session, id.Seq, id.Pending, id.Since} {
			buf = redcon.AppendBulk(buf, strconv.AppendUint(digits[:0], field, 10))
		}
	}
	buf = redcon.AppendBulk(redcon.AppendBulkString(buf, r.Op.String()), r.Key)
	switch r.Op {
	case Set:
		buf = redcon.AppendBulk(buf, r.Value)
	case IncrBy:
		buf = redcon.AppendBulk(buf, strconv.AppendInt(digits[:0], r.Delta, 10))
	}
	return buf
}

// ErrNotRequest means that a command is not one that reads or writes a key.
var ErrNotRequest = errors.New("not a command on a key")

// Is reports whether a word is the given name, in any case.
func Is(word []byte, name string) bool {
	return len(word) == len(name) && strings.EqualFold(string(word), name)
}

// ParseRequests appends the requests that a command makes: one, or one for each
// key of a DEL. They point into its words. After an error it has appended none.
func ParseRequests(requests []Request, words [][]byte) ([]Request, error) {
	var id ID
	if Is(words[0], Once) {
		var err error
		if id, err = parseID(words); err != nil {
			return requests, err
		}
		words = words[onceWords:]
	}
	r, err := parseRequest(words)
	if r.ID = id; id.Session != 0 && (errors.Is(err, ErrNotRequest) || r.Op == Get || r.Op == Del && len(words) > 2) {
		err = errors.New("ONCE takes a write of one key")
	}
	if err != nil {
		return requests, err
	}
	keys, before := words[1:2], len(requests)
	if r.Op == Del {
		keys = words[1:]
	}
	for _, r.Key = range keys {
		if err := r.Check(); err != nil {
			return requests[:before], err
		}
		requests = append(requests, r)
	}
	return requests, nil
}

func parseID(words [][]byte) (id ID, err error) {
	if len(words) > onceWords {
		var errs [onceWords - 1]error
		for i, field := range [...]*uint64{&id.Session, &id.Seq, &id.Pending, &id.Since} {
			*field, errs[i] = strconv.ParseUint(string(words[1+i]), 10, 64)
		}
		err = errors.Join(errs[:]...)
	}
	if err != nil || id.Session == 0 {
		return id, errors.New("usage: ONCE session seq pending since COMMAND..., with a session above 0")
	}
	return id, nil
}

// parseRequest fills in all but the key.
func parseRequest(words [][]byte) (r Request, err error) {
	var usage string
	length := 2
	switch name := words[0]; {
	case Is(name, "SET"):
		r.Op, r.Value, usage, length = Set, words[len(words)-1], "SET key value", 3
	case Is(name, "GET"):
		r.Op, usage = Get, "GET key"
	case Is(name, "DEL"):
		r.Op, usage, length = Del, "DEL key...", max(2, len(words))
	case Is(name, "INCR"):
		r.Op, r.Delta, usage = IncrBy, 1, "INCR key"
	case Is(name, "INCRBY"):
		r.Op, usage, length = IncrBy, "INCRBY key delta", 3
		var ok bool
		if r.Delta, ok = ParseInt(string(words[len(words)-1])); !ok {
			err = errors.New("value is not an integer or out of range")
		}
	default:
		return r, ErrNotRequest
	}
	if len(words) != length {
		err = fmt.Errorf("wrong number of arguments: the form is %s", usage)
	}
	return r, err
}
