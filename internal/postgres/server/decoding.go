package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A poll is a call of pg_logical_slot_get_changes or its binary form. It moves its slot before it answers, so changes are lost
// with any answer that is lost. A peek moves nothing, and an advance or a stream moves the slot only as far as the consumer says.
//
// Each decoding begins and ends by listing its slot's directory, and the system call gate stops the process there. No setting or function
// hides that. The guard then reads the statement from the backend's memory, and cancels it unless it is plainly one of the three
// safe kinds. The server heeds a cancel request before it decodes a change. Text only permits, so a poll in a function is refused too.
// A statement that names a peek may also poll through a function or a view, and only the backend's stack shows that (pollcall.go).

// slotPath matches a slot's directory, and the name that it is given as the slot is dropped.
var slotPath = regexp.MustCompile(`^` + SlotsDir + `/([a-z0-9_]+(?:\.tmp)?)\x00`)

const (
	// sourceTextAt is the offset of sourceText in PortalData, of portal.h, from version 15 to 18.
	sourceTextAt = 56
	// maxStatement bounds the text that is read. A longer statement is refused.
	maxStatement = 16 << 20
)

// pollGuard is what one run of a server knows of its backends' polls.
type pollGuard struct {
	mu sync.Mutex
	// found is nil until the first decoding, and so are the maps.
	found *decodingVariables
	// allowed has the start of each backend that has been let poll. It keeps that right, since to cancel
	// a poll as it ends would lose its changes.
	allowed map[uint32]uint64
	// refused has each backend whose statement was cancelled, until its client has been told why.
	refused map[uint32]bool
}

// decodingVariables are addresses in each backend's own memory.
type decodingVariables struct {
	slot, query, portal, cancelPending, started, handler int64
	// poll and binaryPoll are functions.
	poll, binaryPoll int64
}

func findDecodingVariables(pid int) (v decodingVariables, err error) {
	for name, address := range map[string]*int64{
		"MyReplicationSlot": &v.slot, "debug_query_string": &v.query, "ActivePortal": &v.portal,
		"QueryCancelPending": &v.cancelPending, "MyStartTimestamp": &v.started, "PG_exception_stack": &v.handler,
		"pg_logical_slot_get_changes": &v.poll, "pg_logical_slot_get_binary_changes": &v.binaryPoll,
	} {
		if *address, err = addressOf(pid, name); err != nil {
			break
		}
	}
	return v, err
}

// locate finds the variables once. A failure, as for want of files, is not remembered.
func (g *pollGuard) locate(pid uint32) (v decodingVariables, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.found == nil {
		if v, err = findDecodingVariables(int(pid)); err != nil {
			return v, err
		}
		g.found, g.allowed, g.refused = &v, map[uint32]uint64{}, map[uint32]bool{}
	}
	return *g.found, nil
}

// noteSlotUse is called before a process may go on to list a slot's directory, as it does to decode and to drop.
// Answers must then wait until the WAL that was read, or the news of the drop, has a write quorum.
func (p *Process) noteSlotUse(ctx context.Context, pid uint32, slot string) {
	p.alarm.raise()
	if strings.HasSuffix(slot, ".tmp") {
		return
	}
	state, unread := p.home.readSlot(p.data, slot)
	if unread != nil || state.unfinished() {
		p.alarm.newSlots.add(slot)
	}
	// A slot that is being made has given nothing yet, and a temporary one ends with the session that could lose its answer.
	if unread == nil && !state.lasting() {
		return
	}
	v, err := p.polls.locate(pid)
	if err == nil && p.mayDecode(ctx, pid, v) {
		return
	}
	p.polls.mu.Lock()
	if p.polls.refused != nil {
		maps.DeleteFunc(p.polls.refused, func(pid uint32, _ bool) bool { return !exists(pid) })
		p.polls.refused[pid] = true
	}
	p.polls.mu.Unlock()
	// The signal takes the process out of its call, which it then makes again. So a second signal must not follow.
	var pending [4]byte
	if readBackend(int(pid), v.cancelPending, pending[:]) != nil || pending == [4]byte{} {
		p.signal(int(pid), unix.SIGINT)
	}
}

// mayDecode judges a process that is stopped in the directory of a lasting slot.
func (p *Process) mayDecode(ctx context.Context, pid uint32, v decodingVariables) bool {
	// One that holds no slot only lists the files, as recovery and pg_ls_replslotdir do.
	if held, err := readWord(pid, v.slot); err == nil && held == 0 || decodesSafely(pid, v) {
		return true
	}
	g := &p.polls
	started, _ := readWord(pid, v.started) // it only tells the backend from an earlier one with its number
	g.mu.Lock()
	then, allowed := g.allowed[pid]
	g.mu.Unlock()
	if allowed && then == started {
		return true
	}
	if p.home.AllowsPolls == nil || !p.home.AllowsPolls(ctx) {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.allowed, func(pid uint32, _ uint64) bool { return !exists(pid) })
	g.allowed[pid] = started
	return true
}

// PollRefused reports whether a backend's statement has been cancelled as a poll since the last call.
func (p *Process) PollRefused(backend uint32) bool {
	p.polls.mu.Lock()
	defer p.polls.mu.Unlock()
	refused := p.polls.refused[backend]
	delete(p.polls.refused, backend)
	return refused
}

// decodesSafely reports whether a backend's statement streams, peeks or advances, and neither names a poll nor is in one.
func decodesSafely(pid uint32, v decodingVariables) bool {
	text := strings.ToLower(strings.TrimSpace(statementOf(pid, v)))
	if strings.HasPrefix(text, "start_replication") {
		return true
	}
	namesSafe := strings.Contains(text, "pg_logical_slot_peek_") || strings.Contains(text, "pg_replication_slot_advance")
	return namesSafe && !strings.Contains(text, "pg_logical_slot_get_") && !mayBeInPoll(pid, v)
}

// statementOf returns what a backend's client has sent, and then the text of the prepared statement or cursor that this runs.
// It returns nothing if the first can't be read.
func statementOf(pid uint32, v decodingVariables) string {
	sent, err := readText(pid, v.query)
	if err != nil {
		return ""
	}
	var running string
	if portal, _ := readWord(pid, v.portal); portal != 0 { // a command of replication has none
		running, _ = readText(pid, int64(portal)+sourceTextAt) // what was sent is then judged alone
	}
	return sent + "\n" + running
}

func readWord(pid uint32, address int64) (uint64, error) {
	var word [8]byte
	err := readBackend(int(pid), address, word[:])
	return binary.NativeEndian.Uint64(word[:]), err
}

// readText reads the C string that a pointer at this address leads to.
func readText(pid uint32, pointer int64) (string, error) {
	at, err := readWord(pid, pointer)
	if err != nil || at == 0 {
		return "", err
	}
	const page = 4096 // a read that stays within one can't pass the end of a mapping
	var text []byte
	for len(text) < maxStatement {
		piece := make([]byte, page-at%page)
		if err := readBackend(int(pid), int64(at), piece); err != nil {
			return "", err
		}
		piece, _, ended := bytes.Cut(piece, []byte{0})
		if text, at = append(text, piece...), at+uint64(len(piece)); ended {
			return string(text), nil
		}
	}
	return "", errors.New("the statement is too long")
}
