package command

import (
	"bytes"
	"errors"
	"io"
	"math"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
)

// readAll returns each command with its words joined by "|".
func readAll(source io.Reader, limit int) (commands []string, buffered int, err error) {
	r := NewReader(source)
	for r.Limit = limit; err == nil; buffered = max(buffered, len(r.buf)) {
		var words [][]byte
		if words, err = r.Command(); words != nil {
			commands = append(commands, string(bytes.Join(words, []byte("|"))))
		} else if err == nil {
			err = r.Fill()
		}
	}
	if !errors.Is(err, ErrProtocol) {
		err = nil
	}
	return commands, buffered, err
}

func TestCommandsReadTheSameHoweverTheyArrive(t *testing.T) {
	long := strings.Repeat("v", 3*busyBuffer)
	stream := "PING\r\n\r\nset k \"two words\"\n*0\r\n" + string(AppendWords(AppendWords(nil, "SET", "", long), "GET", "a\r\nb"))
	want := []string{"PING", "set|k|two words", "SET||" + long, "GET|a\r\nb"}
	for _, source := range []io.Reader{strings.NewReader(stream), iotest.OneByteReader(strings.NewReader(stream))} {
		if got, _, err := readAll(source, MaxMessage); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("read %.20q, %v", got, err)
		}
	}
}

func TestBadCommandsAreRefusedBeforeTheyAreBuffered(t *testing.T) {
	for _, stream := range []string{
		"*1\r\n$-5\r\nabc\r\n", "*1\r\n$9223372036854775807\r\n", "*9223372036854775807\r\n", "*1\r\n$5000000\r\n",
		"*1\r\n$1\r\nab\r\n", "*1\r\n:1\r\n", "*x\r\n", "*1\n", "$9223372036854775807 x\r\n", "get \"open\r\n", strings.Repeat("x", 1<<20),
	} {
		if got, buffered, err := readAll(strings.NewReader(stream), MaxMessage); err == nil || len(got) > 0 || buffered > 4*maxLine {
			t.Errorf("%.30q gave %q and %v, in %d bytes", stream, got, err, buffered)
		}
	}
}

func TestRequestsAndRepliesSurviveTheWire(t *testing.T) {
	id := ID{Session: math.MaxUint64, Seq: 9, Pending: 8, Since: 7}
	for _, want := range []Request{
		{Op: Get, Key: []byte("k")}, {Op: Set, Key: []byte("k"), Value: []byte("v"), ID: id},
		{Op: Del, Key: []byte("k"), ID: id}, {Op: IncrBy, Key: []byte("k"), Delta: math.MinInt64},
	} {
		r := NewReader(bytes.NewReader(AppendRequest(nil, &want)))
		fillErr := r.Fill()
		words, readErr := r.Command()
		got, err := ParseRequests(nil, words)
		if err := errors.Join(fillErr, readErr, err); err != nil || !reflect.DeepEqual(got, []Request{want}) {
			t.Errorf("%+v came back as %+v, %v", want, got, err)
		}
	}
	for _, c := range []struct {
		op   Op
		want Reply
	}{
		{Set, Reply{Outcome: Done}}, {Get, Reply{Outcome: Done}}, {Get, Reply{Outcome: Done, Found: true}},
		{Get, Reply{Outcome: Done, Found: true, Value: "a\r\nb"}}, {IncrBy, Reply{Outcome: Done, Int: math.MinInt64}},
		{Set, Reply{Outcome: Refused, Reason: "why"}}, {Set, Reply{Outcome: Retry, Reason: "why"}},
		{Set, Reply{Outcome: Unknown, Reason: "why"}}, {Set, Reply{Outcome: Forgotten, Reason: "why"}}, {Set, Reply{Outcome: Declined, Reason: "why"}},
	} {
		got, err := NewReader(iotest.OneByteReader(bytes.NewReader(AppendReply(nil, c.op, &c.want)))).AwaitReply()
		if err != nil || got != c.want {
			t.Errorf("%+v came back as %+v, %v", c.want, got, err)
		}
	}
}

func FuzzReaderStaysWithinItsLimit(f *testing.F) {
	f.Add([]byte("*2\r\n$3\r\nGET\r\n$1\r\nk\r\nonce 1 1 0 0 incrby 'k' 1\r\n"))
	f.Add([]byte("$-1\r\n:5\r\n-REFUSED no\r\n$1\r\nx\r\n"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		const limit = 4 * smallBuffer
		whole, buffered, _ := readAll(bytes.NewReader(stream), limit)
		trickled, _, _ := readAll(iotest.OneByteReader(bytes.NewReader(stream)), limit)
		if buffered > limit || !reflect.DeepEqual(whole, trickled) {
			t.Fatalf("read %q in %d bytes, and byte by byte %q", whole, buffered, trickled)
		}
		for _, joined := range whole {
			requests, _ := ParseRequests(nil, bytes.Split([]byte(joined), []byte("|")))
			for _, r := range requests {
				if err := r.Check(); err != nil {
					t.Fatalf("%q was taken: %v", joined, err)
				}
			}
		}
		for r, err := NewReader(bytes.NewReader(stream)), error(nil); err == nil; {
			_, err = r.AwaitReply()
		}
	})
}
