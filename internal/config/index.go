package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/token"
)

const (
	maxNesting = 32
	maxKeys    = 4096
	// maxValues counts an alias as all that it stands for.
	maxValues = 1 << 20
)

// checkShape runs before the parser, whose time grows with the square of the
// depth and of the keys in one mapping.
func (s *Source) checkShape(tokens token.Tokens) error {
	type block struct{ column, keys int }
	var blocks []block
	flow := 0
	for _, t := range tokens {
		switch t.Type {
		case token.SequenceStartType, token.MappingStartType:
			flow++
		case token.SequenceEndType, token.MappingEndType:
			flow = max(0, flow-1)
		}
		isKey := t.NextType() == token.MappingValueType
		if flow == 0 && (isKey || t.Type == token.SequenceEntryType || t.Type == token.MappingKeyType) {
			column := t.Position.Column
			blocks = slices.DeleteFunc(blocks, func(b block) bool { return b.column > column })
			if len(blocks) == 0 || blocks[len(blocks)-1].column < column {
				blocks = append(blocks, block{column: column})
			}
			if inner := &blocks[len(blocks)-1]; isKey {
				if inner.keys++; inner.keys > maxKeys {
					return s.at(t.Position.Line, "more than the limit of %d keys in one mapping", maxKeys)
				}
			}
		}
		if flow+len(blocks) > maxNesting {
			return s.at(t.Position.Line, "nested deeper than the limit of %d", maxNesting)
		}
	}
	return nil
}

// indexer notes each value's line, puts keys in lower case, and makes each
// scalar what was typed.
type indexer struct {
	*Source
	anchors map[string]int // how many values each stands for
	values  int
}

// index walks a node that will be decoded into a type, which is nil if unknown.
func (x *indexer) index(slot *ast.Node, path string, into reflect.Type) error {
	if into == reflect.TypeFor[time.Duration]() {
		return x.asDuration(slot, path)
	}
	node, into := *slot, plain(into)
	x.values++
	if x.values > maxValues {
		return x.at(lineOf(node), "more than the limit of %d values", maxValues)
	}
	if want, got := formOfType(into), formOfNode(node); want != "" && got != "" && want != got {
		return x.at(lineOf(node), "%s must be %s, not %s", cmp.Or(path, "the file"), want, got)
	}
	switch n := node.(type) {
	case *ast.MappingNode:
		return x.indexMapping(n, path, into)
	case *ast.SequenceNode:
		for i, item := range n.Values {
			itemPath := fmt.Sprintf("%s[%d]", path, i)
			x.lines[itemPath] = lineOf(item)
			if err := x.index(&n.Values[i], itemPath, inside(into, "")); err != nil {
				return err
			}
		}
	case *ast.AnchorNode:
		before := x.values
		err := x.index(&n.Value, path, into)
		x.anchors[n.Name.GetToken().Value] = x.values - before
		return err
	case *ast.AliasNode:
		size, ok := x.anchors[n.Value.GetToken().Value]
		if !ok {
			return x.at(lineOf(n), "no anchor %q ends before this line", n.Value.GetToken().Value)
		}
		x.values += size
	case *ast.TagNode:
		return x.at(lineOf(n), "tags such as %q are not read; quote the value if it is text", n.Start.Value)
	case *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode, *ast.StringNode, *ast.InfinityNode, *ast.NanNode:
		return x.asTyped(slot, into)
	}
	return nil
}

// asTyped stops the decoder from reading 010 as 8, 3.600 as 3, or the name 007 as "7".
func (x *indexer) asTyped(slot *ast.Node, into reflect.Type) error {
	typed := (*slot).GetToken()
	if into == nil {
		return nil
	}
	switch zero := reflect.Zero(into); {
	case into.Kind() == reflect.String:
		*slot = ast.String(typed)
	case into.Kind() == reflect.Bool:
		i := slices.Index([]string{"true", "false", "yes", "no", "on", "off"}, strings.ToLower(typed.Value))
		if i < 0 {
			return x.at(typed.Position.Line, "expected true or false, not %.40q", typed.Value)
		}
		*slot = &ast.BoolNode{BaseNode: &ast.BaseNode{}, Token: typed, Value: i%2 == 0}
	case zero.CanInt() || zero.CanUint():
		digits := strings.ReplaceAll(typed.Value, "_", "")
		number := &ast.IntegerNode{BaseNode: &ast.BaseNode{}, Token: typed}
		var err error
		if zero.CanInt() {
			number.Value, err = strconv.ParseInt(digits, 10, into.Bits())
		} else {
			number.Value, err = strconv.ParseUint(digits, 10, into.Bits())
		}
		if errors.Is(err, strconv.ErrRange) {
			return x.at(typed.Position.Line, "%.40s is too large", typed.Value)
		} else if err != nil {
			return x.at(typed.Position.Line, "expected a whole number such as 3600, not %.40q", typed.Value)
		}
		*slot = number
	}
	return nil
}

// asDuration has a time.Duration read as a Duration is. The packages below this one can have only the first.
func (x *indexer) asDuration(slot *ast.Node, path string) error {
	if err := x.index(slot, path, nil); err != nil {
		return err
	}
	if anchor, has := (*slot).(*ast.AnchorNode); has {
		slot = &anchor.Value
	}
	if (*slot).Type() == ast.AliasType {
		return nil
	}
	var d Duration
	err := d.UnmarshalYAML(*slot)
	if err != nil {
		return x.explain(err)
	}
	text := ast.String((*slot).GetToken())
	text.Value, *slot = d.String(), text
	return nil
}

func (x *indexer) indexMapping(node *ast.MappingNode, path string, into reflect.Type) error {
	for _, entry := range node.Values {
		name := strings.ToLower(entry.Key.GetToken().Value)
		var entryType reflect.Type
		if !entry.Key.IsMergeKey() {
			// The decoder passes over a whole mapping if one key is not a string.
			key := ast.String(entry.Key.GetToken())
			key.Value = name
			entry.Key, entryType = key, inside(into, name)
		}
		if entryType == nil && !entry.Key.IsMergeKey() && into != nil && into.Kind() == reflect.Struct {
			known := slices.Sorted(maps.Keys(fields(into)))
			return x.at(lineOf(entry.Key), "unknown field %.80q; the keys here are %s", name, strings.Join(known, ", "))
		}
		entryPath := strings.TrimPrefix(path+"."+name, ".")
		if first := x.lines[entryPath]; first > 0 {
			return x.at(lineOf(entry.Key), "%q is given twice; first on line %d", name, first)
		}
		x.lines[entryPath] = lineOf(entry.Key)
		if entry.Value.Type() == ast.NullType && needsValue(entryType) {
			return x.at(lineOf(entry.Key), "%s has no value: give one, or leave the key out", name)
		}
		if err := x.index(&entry.Value, entryPath, entryType); err != nil {
			return err
		}
	}
	return nil
}
