package config

import (
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileBytes bounds a file. The configuration of 1,000 machines takes 120 KiB.
const MaxFileBytes = 1 << 20

// Source is a decoded file, kept so that later checks can name a line.
type Source struct {
	name  string
	text  string
	lines map[string]int // by path, such as "cells[0].name"
}

// Decode reads a YAML file into a struct. See DecodeBytes.
func Decode(path string, into any) (*Source, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, err
	}
	return DecodeBytes(path, data, into)
}

// readFile stops a byte after the limit.
func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
}

// ReadText reads a file of text in the encodings that Decode takes.
func ReadText(path string) (string, error) {
	data, err := readFile(path)
	if err != nil {
		return "", err
	}
	if len(data) > MaxFileBytes {
		return "", fmt.Errorf("%s: larger than the limit of %d MiB", path, MaxFileBytes>>20)
	}
	return textOf(data)
}

// DecodeBytes decodes one YAML document into a struct, and refuses unknown and
// repeated keys. Keys are read in lower case. An error names the file and line.
func DecodeBytes(name string, data []byte, into any) (*Source, error) {
	s := &Source{name: name, lines: map[string]int{}}
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("%s: larger than the limit of %d MiB", name, MaxFileBytes>>20)
	}
	text, err := textOf(data)
	if err != nil {
		return nil, s.explain(err)
	}
	s.text = text
	tokens, err := s.tokenize()
	if err != nil {
		return nil, err
	}
	if err := s.checkShape(tokens); err != nil {
		return nil, err
	}
	file, err := parser.Parse(tokens, 0)
	if err != nil {
		return nil, s.explain(err)
	}
	body, err := s.onlyDocument(file)
	if err != nil {
		return nil, err
	}
	if err := (&indexer{Source: s, anchors: map[string]int{}}).index(&body, "", reflect.TypeOf(into)); err != nil {
		return nil, err
	}
	if err := yaml.NodeToValue(body, into, yaml.Strict()); err != nil {
		return nil, s.explain(err)
	}
	return s, nil
}

// textOf decodes UTF-8, or UTF-16 with a byte-order mark, and ends each line with a line feed.
func textOf(data []byte) (string, error) {
	text, _, err := transform.String(unicode.BOMOverride(unicode.UTF8.NewDecoder()), string(data))
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), err
}

func (s *Source) onlyDocument(file *ast.File) (ast.Node, error) {
	var body ast.Node
	for _, document := range file.Docs {
		if document.Body == nil || document.Body.Type() == ast.DirectiveType {
			continue
		}
		if body != nil {
			return nil, s.at(lineOf(document.Body), "a second document begins here; the file must hold only one")
		}
		body = document.Body
	}
	if body == nil {
		return nil, s.at(1, "the file is empty")
	}
	return body, nil
}

// Errorf returns an error at the line of a value, such as "cells[0].name", or
// of the nearest value around it. A nil Source names the path instead.
func (s *Source) Errorf(path, format string, args ...any) error {
	cause := fmt.Sprintf(format, args...)
	if s == nil {
		return fmt.Errorf("%s: %s", path, cause)
	}
	for path != "" && s.lines[path] == 0 {
		path = path[:max(0, strings.LastIndexAny(path, ".["))]
	}
	return s.at(max(1, s.lines[path]), "%s", cause)
}

// Has reports whether the file gives a value, which tells 0 from a default.
func (s *Source) Has(path string) bool { return s != nil && s.lines[path] > 0 }

func (s *Source) at(line int, format string, args ...any) error {
	cause := fmt.Sprintf(format, args...)
	if lines := strings.Split(s.text, "\n"); line >= 1 && line <= len(lines) && strings.Contains(lines[line-1], "\u00a0") {
		cause += " (the line has a no-break space, which YAML does not take for a space)"
	}
	return fmt.Errorf("%s:%d: %s", s.name, line, cause)
}

func (s *Source) explain(err error) error {
	if cause, ok := errors.AsType[yaml.Error](err); ok && cause.GetToken() != nil {
		return s.at(cause.GetToken().Position.Line, "%s", cause.GetMessage())
	}
	return fmt.Errorf("%s: %w", s.name, err)
}

func lineOf(node ast.Node) int { return node.GetToken().Position.Line }

// scalar returns a single value as it was typed, so that 010 stays 010.
func scalar(node ast.Node) (string, error) {
	if _, ok := node.(ast.ScalarNode); !ok {
		return "", &yaml.SyntaxError{Message: "expected a single value here", Token: node.GetToken()}
	}
	return strings.ToLower(strings.TrimSpace(node.GetToken().Value)), nil
}

// Word is a name or a keyword, which is read in lower case.
type Word string

// UnmarshalYAML implements yaml.NodeUnmarshaler.
func (w *Word) UnmarshalYAML(node ast.Node) error {
	text, err := scalar(node)
	*w = Word(text)
	return err
}

// Duration is a time with its unit, such as 1.5s or 20m.
type Duration time.Duration

// D converts to the standard type.
func (d Duration) D() time.Duration { return time.Duration(d) }

func (d Duration) String() string { return d.D().String() }

// MarshalYAML implements yaml.InterfaceMarshaler.
func (d Duration) MarshalYAML() (any, error) { return d.String(), nil }

// UnmarshalYAML implements yaml.NodeUnmarshaler.
func (d *Duration) UnmarshalYAML(node ast.Node) error {
	text, err := scalar(node)
	if err != nil {
		return err
	}
	parsed, err := time.ParseDuration(strings.ReplaceAll(text, " ", ""))
	if err != nil || parsed < 0 {
		return &yaml.SyntaxError{Message: fmt.Sprintf("%q is not a duration such as 500ms, 20s or 5m", text), Token: node.GetToken()}
	}
	*d = Duration(parsed)
	return nil
}
