package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/engine/kind"
)

// inheritedLocales returns, by group, the locale that its shards which have yet to start must be given, though its file names none.
// They would otherwise get this release's default, and treat text otherwise than the group's older or adopted shards do.
func (a *applier) inheritedLocales(file File, plan *Plan, state State) (map[string]string, error) {
	locales := map[string]string{}
	for _, g := range file.Groups {
		name, sort := string(g.Name), a.cfg.Kind(g.engine())
		if block := g.Given()[sort.Name]; !sort.HasLocale() || block != nil && block.Declaration("").GetLocale() != "" {
			continue
		}
		var unsettled bool
		older := map[string]*api.Declaration{}
		for _, s := range plan.Shards {
			switch stored := s.was.GetDeclaration(); {
			case s.Spec.GetGroup() != name:
			case s.record != nil:
				older[s.Spec.GetShard()], locales[name] = stored, cmp.Or(locales[name], stored.GetLocale())
			case slices.Contains(s.Changes, Created) || stored.GetLocale() != "":
				unsettled = true
			}
		}
		switch {
		case !unsettled:
			delete(locales, name)
		case locales[name] != "":
		case len(older) > 0 && a.Vetter != nil:
			locale, err := a.localeOf(older)
			if err != nil {
				return nil, fmt.Errorf("group %s: its new shards must treat text as its older ones do, and nothing was changed: "+
					"declare the older ones' `locale` in the fleet file (%w)", name, err)
			}
			if locale != kind.UnicodeLocale || state.PlainLocale {
				locales[name] = locale
			}
		case state.PlainLocale && !state.Held:
			// Some of the group's shards would be made by the earlier release. Under a hold they may adopt data, which has its own locale.
			locales[name] = kind.PlainLocale
		}
	}
	return locales, nil
}

// localeOf returns which of the two defaults a shard has, given the declarations of some. It fails if that shard has another locale.
func (a *applier) localeOf(shards map[string]*api.Declaration) (string, error) {
	var failure error
	for _, locale := range []string{kind.UnicodeLocale, kind.PlainLocale} {
		for name, stored := range shards {
			shards[name] = &api.Declaration{Settings: stored.GetSettings(), Locale: locale}
		}
		var objections []string
		if a.sched.Outside(func() { objections, failure = a.Vetter.Objections(shards) }); failure != nil {
			return "", failure
		}
		i := slices.IndexFunc(objections, func(said string) bool { return strings.HasPrefix(said, kind.OtherLocale) })
		if i < 0 {
			return locale, nil
		}
		failure = errors.New(objections[i])
	}
	return "", failure
}
