package api

import (
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Word spells an enum's value for people: WAIT_GLOBAL_STORE is "global-store".
// It suits the enums whose own name is one word.
func Word(value protoreflect.Enum) string {
	named := value.Descriptor().Values().ByNumber(value.Number())
	if named == nil {
		return "unknown"
	}
	_, word, _ := strings.Cut(string(named.Name()), "_")
	return strings.ReplaceAll(strings.ToLower(word), "_", "-")
}

// JSON encodes a message for other programs, on one line. Fields keep their
// names here, and zero values are written out. Bytes that are not UTF-8 become U+FFFD:
// a reason, a login name or a database's error may be in any encoding.
func JSON(m proto.Message) ([]byte, error) {
	options := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}
	if encoded, err := options.Marshal(m); err == nil {
		return encoded, nil
	}
	m = proto.Clone(m) // others may be reading it
	mendText(protoreflect.ValueOfMessage(m.ProtoReflect()))
	return options.Marshal(m)
}

// mendText returns a value with all of its text made valid. It changes a message, a list or a map in place.
func mendText(value protoreflect.Value) protoreflect.Value {
	switch v := value.Interface().(type) {
	case string:
		return protoreflect.ValueOfString(strings.ToValidUTF8(v, string(utf8.RuneError)))
	case protoreflect.Message:
		for field, inner := range v.Range {
			v.Set(field, mendText(inner))
		}
	case protoreflect.List:
		for i := range v.Len() {
			v.Set(i, mendText(v.Get(i)))
		}
	case protoreflect.Map:
		for key, inner := range v.Range {
			v.Clear(key)
			defer v.Set(mendText(key.Value()).MapKey(), mendText(inner))
		}
	}
	return value
}

// Ended is when the entry ended, in Unix nanoseconds. The history is in this order.
func (r *Repair) Ended() int64 {
	return r.GetStartedUnixNs() + r.GetMicros()*int64(time.Microsecond)
}

// NewTerm reports whether the entry is of a term change that succeeded. A removal, and the restart of a hung member, hold
// the shard's lock too, but leave it with no new primary. Only a bootstrap has no old one.
func (r *Repair) NewTerm() bool {
	commits := func(step *Step) bool { return step.GetName() == "commit" }
	changed := r.GetOldPrimary() != "" || slices.ContainsFunc(r.GetSteps(), commits)
	return r.GetScope() == Scope_SCOPE_SHARD && r.GetError() == "" && r.GetReplica() != "" && changed
}

// HeldScope returns what a hold, drain, release or undrain applied to, which its
// detail begins with. It is empty for any other entry.
func (r *Repair) HeldScope() string {
	if r.GetScope() != Scope_SCOPE_COMMAND || !slices.Contains([]string{"hold", "release", "drain", "undrain"}, r.GetFault()) {
		return ""
	}
	scope, _, _ := strings.Cut(r.GetDetail(), " ")
	return strings.TrimSuffix(scope, ":")
}
