package command

import (
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/redcon"

	"cellmend/internal/password"
)

// SlotOf is the slot, of so many, that a key's tag places it in.
func SlotOf(tag []byte, slots int) int { return int(xxhash.Sum64(tag) % uint64(slots)) }

// SampleKeys logs in at a replica's own port, and returns the first page of its keys.
func SampleKeys(conn io.ReadWriter, prover *password.Prover) ([]string, error) {
	// The stores have been lost, and with them the word that every replica takes a proof.
	login, err := Login(conn, NewReader(conn), prover, false)
	if err != nil {
		return nil, err
	}
	request := AppendWords(AppendWords(AppendWords(nil, login...), "LOCALSCAN", "0", "200"), "QUIT")
	if _, err := conn.Write(request); err != nil {
		return nil, err
	}
	answers, err := io.ReadAll(io.LimitReader(conn, 2*MaxMessage))
	var page redcon.RESP
	for range 2 { // the second answer is the scan's
		var size int
		if size, page = redcon.ReadNextRESP(answers); size == 0 {
			return nil, errors.Join(io.ErrUnexpectedEOF, err)
		}
		if answers = answers[size:]; page.Type == redcon.Error {
			return nil, errors.New(page.String())
		}
	}
	var keys []string
	page.ForEach(func(part redcon.RESP) bool {
		isKey := true // keys and values alternate, in the part that is not the cursor
		part.ForEach(func(word redcon.RESP) bool {
			if isKey {
				keys = append(keys, word.String())
			}
			isKey = !isKey
			return true
		})
		return true
	})
	return keys, nil
}
