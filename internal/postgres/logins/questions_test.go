package logins

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitingLoginsShareAnAnswerThatIsNoOlderThanTheyAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked []string
		q := NewQuestions(func(query string) ([]string, error) {
			asked = append(asked, query)
			row := []string{strconv.Itoa(len(asked))}
			time.Sleep(time.Second)
			return row, nil
		})
		answers := make(chan string)
		ask := func(ctx context.Context, query string) {
			row, _ := q.Ask(ctx, query)
			answers <- append(slices.Clone(row), "gave up")[0]
		}
		go ask(t.Context(), "same")
		synctest.Wait()
		impatient, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		go ask(impatient, "of a client that leaves")
		for range 100 {
			go ask(t.Context(), "same")
		}
		counts := map[string]int{}
		for range 102 {
			counts[<-answers]++
		}
		if counts["1"] != 1 || counts["2"] != 100 || len(asked) != 2 || len(q.waiting) > 0 {
			t.Errorf("the answers were %v, to the queries %q", counts, asked)
		}
	})
}
