package screen

import (
	"slices"
	"strings"

	"cellmend/internal/mysql/syntax"
)

// preparedTexts sums up all that a session has given to PREPARE, so that it does not matter which of them an EXECUTE runs.
type preparedTexts struct {
	words []string
	sets  settings
	// unknown says that the words are not all, and called that a procedure may have put some together otherwise than was foreseen.
	unknown, called bool
}

func (p preparedTexts) with(texts []string, dialect syntax.Dialect) preparedTexts {
	for _, text := range texts {
		p.sets, p.unknown = p.sets|setBy(text, dialect), p.unknown || strings.Contains(text, Unknown)
		for word := range wordsOf(text) {
			if at, found := slices.BinarySearch(p.words, word); !found && !p.unknown {
				p.words, p.unknown = slices.Insert(slices.Clip(p.words), at, strings.Clone(word)), len(p.words) >= maxKept
			}
		}
	}
	return p
}

func (p preparedTexts) effect(reach *reach) effect {
	e := reach.effectOf(slices.Values(p.words), true).with(effect{sets: p.sets, executes: true})
	if p.unknown {
		e = e.with(effect{reads: reach.any.reads, sets: reach.any.sets, hazards: reach.any.hazards})
	}
	if p.called {
		e = e.with(effect{reads: reach.any.reads, hazards: reach.any.hazards})
	}
	return e
}
