package kind

import (
	"maps"
	"slices"
	"strings"
)

// Overrides has, by the name of a shard, the settings in which it differs from its group.
type Overrides map[string]map[string]string

// settingsOf returns a shard's settings, given its group's.
func (o Overrides) settingsOf(shard string, group map[string]string) map[string]string {
	settings := map[string]string{}
	maps.Copy(settings, group)
	maps.Copy(settings, o[shard])
	return settings
}

// check tests a group's settings, and then those of each shard that has its own.
func (o Overrides) check(group map[string]string, shards int, test func(map[string]string, int) (string, error)) (string, error) {
	if key, err := test(group, shards); err != nil {
		return key, err
	}
	for _, shard := range slices.Sorted(maps.Keys(o)) {
		if key, err := test(o.settingsOf(shard, group), 1); err != nil {
			return "overrides." + shard + strings.TrimPrefix(key, "settings"), err
		}
	}
	return "", nil
}
