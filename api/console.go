package api

import (
	"cmp"
	"slices"
	"strings"
	"time"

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
// names here, and zero values are written out.
func JSON(m proto.Message) ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m)
}

// Ended is when the entry ended, in Unix nanoseconds. The history is in this order.
func (r *Repair) Ended() int64 {
	return r.GetStartedUnixNs() + r.GetMicros()*int64(time.Microsecond)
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

// Build names the version that a process reported. The first release reported none.
func Build(reported string) string { return cmp.Or(reported, "0.1") }
