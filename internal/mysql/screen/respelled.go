package screen

import (
	"errors"
	"slices"
	"strings"

	"cellmend/internal/mysql/syntax"
)

// respelled returns the parts of a statement on a view, a stored program or an account that the server writes anew for the binlog.
// It writes them in UTF-8, and a routine's strings with backslashes for escapes, but has followers read them as the client's own text.
func respelled(statement syntax.Phrase) (names, texts syntax.Phrase) {
	if changesAccounts(statement) || statement.At(0).Is("set") && statement.At(1).Is("password") {
		for i, token := range statement {
			// A password is logged as its hash.
			if !statement.At(i-1).Is("by", "replace", "=") {
				names = append(names, token)
			}
		}
		return names, nil
	}
	head, rest, found := statement.Cut("view", "procedure", "function", "trigger", "event")
	if !found || !head.At(0).Is("create", "alter") || head.Has("table", "index", "database", "schema") {
		return nil, nil
	}
	switch kind := statement[len(head)]; {
	case kind.Is("view"):
		names, _, _ = statement.Cut("as")
		return names, nil
	case kind.Is("trigger", "event") || head[0].Is("alter"):
		return head, nil
	}
	name, rest, _ := rest.Cut("(")
	if _, rest, _ = rest.Cut(")"); rest.At(0).Is("returns") {
		texts = slices.Clone(rest.From(2).Bracketed())
	}
	if _, comment, _ := rest.Cut("comment"); comment.At(0).Kind == syntax.String {
		texts = append(texts, comment[0])
	}
	return slices.Concat(head, name), texts
}

// judgeRespelled refuses such a statement if followers would misread it.
func (w *walk) judgeRespelled(statement syntax.Phrase) error {
	names, texts := respelled(statement)
	foreign := slices.ContainsFunc(slices.Concat(names, texts), func(t syntax.Token) bool { return strings.ContainsFunc(t.Text, isForeign) })
	escaped := slices.ContainsFunc(texts, func(t syntax.Token) bool { return strings.ContainsAny(t.Text, "\\\n\r\x00") })
	if w.follower || !foreign && !escaped {
		return nil
	}
	switch client, err := w.client(); {
	case err != nil:
		return err
	case foreign && !speaksUTF8(client):
		return errors.New("followers would read this statement's names, comment or type in the wrong character set: run SET NAMES utf8mb4, and send it in that")
	case escaped && dialectOf(client).NoBackslashEscapes:
		return errors.New("under NO_BACKSLASH_ESCAPES, followers would misread the backslashes or line breaks in this routine's comment or type: leave them out")
	}
	return nil
}
