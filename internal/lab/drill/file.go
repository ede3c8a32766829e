// Package drill runs a drill: a fleet, a load and a timeline of faults, from one file.
//
// Read checks all of a file before any process starts. Run starts the fleet in a
// lab, follows the timeline, measures with probes of its own, and records a
// history for package check to judge. It never tells an agent of a fault.
//
// On several machines each runs the same file, and draws the same random
// choices from the seed. Each injects the faults that fall on its own processes,
// drives its own share of the shards and records its own history. They tell
// each other only how far they have got, through keys in the global store.
package drill

import (
	"cellmend/internal/config"
	"cellmend/internal/plan"
)

// file is a drill as it is written. docs/drills.md describes every field.
type file struct {
	About    string                 `yaml:"about"`
	Seed     uint64                 `yaml:"seed"`
	Length   sized[config.Duration] `yaml:"length"`
	Fleet    fleetSection           `yaml:"fleet"`
	Load     loadSection            `yaml:"load"`
	Timeline []stepSection          `yaml:"timeline"`
	Expect   []boundSection         `yaml:"expect"`
	Goals    []boundSection         `yaml:"goals"`
}

type fleetSection struct {
	Engine        config.Word   `yaml:"engine"`
	Packed        sized[bool]   `yaml:"packed"`
	GuardsPerNode sized[int]    `yaml:"guards-per-node"`
	CoresPerHost  sized[int]    `yaml:"cores-per-host"`
	Cells         []cellSection `yaml:"cells"`
	// The counts apply to every cell that does not give its own.
	CellCounts `yaml:",inline"`
	Global     []config.Word `yaml:"global-store"`
	// Shards is the number of standard shards, which come before those of Groups.
	Shards sized[int] `yaml:"shards"`
	// Standard, if given, is the one group that they form.
	Standard *plan.Group  `yaml:"standard-group"`
	Groups   []plan.Group `yaml:"groups"`
}

type cellSection struct {
	Name       config.Word `yaml:"name"`
	Region     config.Word `yaml:"region"`
	CellCounts `yaml:",inline"`
}

// CellCounts is part of a file, and is exported only so that the decoder can fill it in.
type CellCounts struct {
	Hosts        sized[int] `yaml:"hosts"`
	SpareHosts   sized[int] `yaml:"spare-hosts"`
	NewHosts     sized[int] `yaml:"new-hosts"`
	Agents       sized[int] `yaml:"agents"`
	StoreMembers sized[int] `yaml:"store-members"`
	Gateways     sized[int] `yaml:"gateways"`
}

type loadSection struct {
	Rate    sized[float64] `yaml:"rate"`
	Changes []struct {
		At   sized[config.Duration] `yaml:"at"`
		Over config.Duration        `yaml:"over"`
		Rate sized[float64]         `yaml:"rate"`
	} `yaml:"changes"`
	ShardSkew *float64        `yaml:"shard-skew"`
	KeySkew   *float64        `yaml:"key-skew"`
	HotFor    config.Duration `yaml:"hot-moves-every"`
	Keys      int             `yaml:"keys"`
	Values    []struct {
		Size   byteSize `yaml:"size"`
		Weight *float64 `yaml:"weight"`
	} `yaml:"values"`
	Reads           *share                 `yaml:"reads"`
	Idle            share                  `yaml:"idle-shards"`
	Clinging        share                  `yaml:"clinging"`
	Cells           sized[[]config.Word]   `yaml:"cells"`
	Connections     sized[int]             `yaml:"connections"`
	Backlog         sized[int]             `yaml:"backlog"`
	HotConnections  sized[int]             `yaml:"hot-connections"`
	IdleConnections sized[int]             `yaml:"idle-connections"`
	IdleWriteEvery  sized[config.Duration] `yaml:"idle-write-every"`
	Logins          sized[float64]         `yaml:"logins"`
	Preload         []struct {
		Group     config.Word     `yaml:"group"`
		Size      sized[byteSize] `yaml:"size"`
		ValueSize byteSize        `yaml:"value-size"`
	} `yaml:"preload"`
}

type stepSection struct {
	Do    config.Word `yaml:"do"`
	Label config.Word `yaml:"label"`

	At        sized[moment]          `yaml:"at"`
	For       sized[config.Duration] `yaml:"for"`
	UpTo      config.Duration        `yaml:"up-to"`
	Every     sized[config.Duration] `yaml:"every"`
	Times     sized[int]             `yaml:"times"`
	PerSecond sized[float64]         `yaml:"per-second"`
	Until     sized[moment]          `yaml:"until"`
	Flap      config.Duration        `yaml:"flap"`
	Gap       config.Duration        `yaml:"gap"`

	Target *targetSection `yaml:"target"`
	As     config.Word    `yaml:"as"`
	Peers  *targetSection `yaml:"peers"`

	Setting        config.Word     `yaml:"setting"`
	Value          config.Word     `yaml:"value"`
	OneWay         bool            `yaml:"one-way"`
	Delay          config.Duration `yaml:"delay"`
	Backward       bool            `yaml:"backward"`
	Take           share           `yaml:"take"`
	Drop           share           `yaml:"drop"`
	LargerThan     byteSize        `yaml:"larger-than"`
	Mbit           float64         `yaml:"mbit"`
	NewOnly        bool            `yaml:"new-only"`
	Process        config.Word     `yaml:"process"`
	Writer         config.Word     `yaml:"writer"`
	Request        config.Word     `yaml:"request"`
	Requests       int             `yaml:"requests"`
	Image          config.Word     `yaml:"image"`
	Live           bool            `yaml:"live"`
	AcceptDataLoss bool            `yaml:"accept-data-loss"`
	Args           []string        `yaml:"args"`
	File           string          `yaml:"file"`
	MayFail        bool            `yaml:"may-fail"`
	AmidFaults     bool            `yaml:"amid-faults"`
}

type targetSection struct {
	Kind     config.Word `yaml:"kind"`
	Role     config.Word `yaml:"role"`
	Name     config.Word `yaml:"name"`
	Cell     config.Word `yaml:"cell"`
	Region   config.Word `yaml:"region"`
	Host     config.Word `yaml:"host"`
	Shard    config.Word `yaml:"shard"`
	Group    config.Word `yaml:"group"`
	Set      config.Word `yaml:"set"`
	ShardsOf config.Word `yaml:"shards-of"`
	Within   config.Word `yaml:"within"`
	Except   config.Word `yaml:"except"`
	Count    sized[int]  `yaml:"count"`
	Share    share       `yaml:"share"`
	Overlap  bool        `yaml:"overlap"`
}

type boundSection struct {
	Name       string          `yaml:"name"`
	Figure     config.Word     `yaml:"figure"`
	AtMost     sized[float64]  `yaml:"at-most"`
	AtLeast    sized[float64]  `yaml:"at-least"`
	Times      config.Word     `yaml:"times"`
	Floor      config.Word     `yaml:"floor"`
	FromLength config.Duration `yaml:"from-length"`
}
