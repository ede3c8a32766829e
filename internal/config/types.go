package config

import (
	"cmp"
	"encoding"
	"maps"
	"reflect"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
)

// form is the outline of a value, in the words of an error. It is empty if unknown.
type form string

const (
	singleValue form = "a single value"
	list        form = "a list"
	mapping     form = "keys with values"
)

func formOfType(t reflect.Type) form {
	switch {
	case t == nil:
	case t.Kind() == reflect.Slice:
		return list
	case t.Kind() == reflect.Map || t.Kind() == reflect.Struct:
		return mapping
	case t.Kind() == reflect.String || t.Kind() <= reflect.Float64:
		return singleValue
	}
	return ""
}

// needsValue reports whether a key of a type may not be left empty, as a list or a mapping may.
func needsValue(t reflect.Type) bool {
	form := formOfType(plain(t))
	return t != nil && form != list && form != mapping
}

func formOfNode(node ast.Node) form {
	switch node.(type) {
	case *ast.SequenceNode:
		return list
	case *ast.MappingNode:
		return mapping
	case *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode, *ast.StringNode:
		return singleValue
	}
	return ""
}

// plain returns a type without its pointers, or nil if it decodes itself.
func plain(t reflect.Type) reflect.Type {
	for t != nil && t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if t == nil || t == reflect.TypeFor[time.Duration]() {
		return nil
	}
	switch reflect.New(t).Interface().(type) {
	case yaml.NodeUnmarshaler, yaml.BytesUnmarshaler, yaml.InterfaceUnmarshaler, encoding.TextUnmarshaler:
		return nil
	}
	return t
}

// inside returns the type of a plain type's elements, or of its field with a key, or nil.
func inside(t reflect.Type, key string) reflect.Type {
	switch {
	case t == nil:
	case t.Kind() == reflect.Slice || t.Kind() == reflect.Map:
		return t.Elem()
	case t.Kind() == reflect.Struct:
		return fields(t)[key]
	}
	return nil
}

// fields returns a struct's field types by key.
func fields(t reflect.Type) map[string]reflect.Type {
	all := map[string]reflect.Type{}
	for field := range t.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if strings.Contains(options, "inline") {
			maps.Copy(all, fields(plain(field.Type)))
		} else if field.IsExported() && name != "-" {
			all[cmp.Or(name, strings.ToLower(field.Name))] = field.Type
		}
	}
	return all
}
