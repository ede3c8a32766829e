package check

import (
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"

	"cellmend/internal/lab/history"
)

// ValidFigure reports whether a path such as "writes.lost" can name a number
// in a Summary.
func ValidFigure(path string) error {
	at := reflect.TypeFor[Summary]()
	for name := range strings.SplitSeq(path, ".") {
		switch at.Kind() {
		case reflect.Map:
			at = at.Elem()
		case reflect.Struct:
			field, names := jsonField(at, name)
			if field == nil {
				return fmt.Errorf("the figure %q has no part %q; there are: %s", path, name, strings.Join(names, ", "))
			}
			at = field.Type
		default:
			return fmt.Errorf("the figure %q has no part %q", path, name)
		}
		if at.Kind() == reflect.Pointer {
			at = at.Elem()
		}
	}
	if zero := reflect.Zero(at); !zero.CanInt() && !zero.CanFloat() {
		return fmt.Errorf("the figure %q is not a number", path)
	}
	return nil
}

// jsonField finds a field by its name in JSON, or else lists the names.
func jsonField(of reflect.Type, name string) (found *reflect.StructField, names []string) {
	for _, field := range reflect.VisibleFields(of) {
		tag, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if tag == "" || tag == "-" {
			continue
		}
		if tag == name {
			return &field, nil
		}
		names = append(names, tag)
	}
	return nil, names
}

// Figure returns the number at a path, if the run measured it. A percentile of
// no samples is not measured.
func (s *Summary) Figure(path string) (float64, bool) {
	if times := s.Distribution(path); ValidFigure(path) != nil || times != nil && times.Count == 0 {
		return 0, false
	}
	switch at := s.at(path); {
	case !at.IsValid():
		return 0, false
	case at.CanInt():
		return float64(at.Int()), true
	default:
		return at.Float(), true
	}
}

// Distribution returns the times of which a figure is a percentile, or nil.
func (s *Summary) Distribution(path string) *Times {
	if ValidFigure(path) != nil || !strings.HasSuffix(path, "_ms") {
		return nil
	}
	at := s.at(path[:max(strings.LastIndexByte(path, '.'), 0)])
	if !at.IsValid() {
		return nil
	}
	if stopped, ok := at.Addr().Interface().(*Stopped); ok {
		return &stopped.Times
	}
	times, _ := at.Addr().Interface().(*Times) // nil for a time that is no percentile
	return times
}

// at follows a valid path, and returns the zero Value if the run has nothing there.
func (s *Summary) at(path string) reflect.Value {
	at := reflect.ValueOf(s).Elem()
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '.' }) {
		if at.Kind() == reflect.Map {
			at = at.MapIndex(reflect.ValueOf(name))
		} else {
			field, _ := jsonField(at.Type(), name)
			at = at.FieldByIndex(field.Index)
		}
		if at = reflect.Indirect(at); !at.IsValid() {
			break
		}
	}
	return at
}

func (s *Summary) judge(bounds []history.Bound) []Judged {
	all := make([]Judged, 0, len(bounds))
	for _, bound := range bounds {
		judged, scale, scaled := Judged{Bound: bound}, 1.0, true
		if bound.Times != "" {
			scale, scaled = s.Figure(bound.Times)
			scaled = scaled && !math.IsInf(scale, 0)
		}
		value, measured := s.Figure(bound.Figure)
		if measured && !math.IsInf(value, 0) {
			judged.Measured = &value
		}
		judged.Met = judged.Measured != nil && scaled
		var limits []string
		if bound.AtLeast != nil {
			judged.Met = judged.Met && value >= *bound.AtLeast*scale
			limits = append(limits, "≥ "+Number(*bound.AtLeast*scale))
		}
		if bound.AtMost != nil {
			judged.Met = judged.Met && value <= *bound.AtMost*scale
			limits = append(limits, "≤ "+Number(*bound.AtMost*scale))
		}
		if judged.Limit = strings.Join(limits, ", "); !scaled {
			judged.Limit = "needs " + bound.Times
		}
		all = append(all, judged)
	}
	return all
}

// Number writes a figure with at most three decimals.
func Number(v float64) string {
	if math.IsInf(v, 0) {
		return "∞"
	}
	return strconv.FormatFloat(math.Round(v*1000)/1000, 'f', -1, 64)
}
