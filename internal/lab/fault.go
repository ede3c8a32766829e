package lab

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/lab/inject"
)

// Action names a fault. Actions describes each.
type Action string

// The actions.
const (
	Set            Action = "set"
	Kill           Action = "kill"
	KeepDown       Action = "keep-down"
	Start          Action = "start"
	Freeze         Action = "freeze"
	Thaw           Action = "thaw"
	FreezeServer   Action = "freeze-server"
	KillNode       Action = "kill-node"
	FreezeNode     Action = "freeze-node"
	HangGuard      Action = "hang-guard"
	CrashGuard     Action = "crash-guard"
	Steal          Action = "steal"
	PowerLoss      Action = "power-loss"
	DiskEmpty      Action = "disk-empty"
	DiskImage      Action = "disk-image"
	DiskRollback   Action = "disk-rollback"
	DiskTear       Action = "disk-tear"
	DiskCorrupt    Action = "disk-corrupt"
	DiskSlow       Action = "disk-slow"
	DiskStall      Action = "disk-stall"
	DiskFull       Action = "disk-full"
	HostEmpty      Action = "host-empty"
	PromiseCorrupt Action = "promise-corrupt"
	PromiseLost    Action = "promise-lost"
	Partition      Action = "partition"
	Delay          Action = "delay"
	Loss           Action = "loss"
	Bandwidth      Action = "bandwidth"
	BlockPort      Action = "block-port"
	StoreSlow      Action = "store-slow"
	StoreReadOnly  Action = "store-read-only"
	StoreBackup    Action = "store-backup"
	StoreRestore   Action = "store-restore"
	StoreEmpty     Action = "store-empty"
	Hold           Action = "hold"
	Late           Action = "late"
	Repeat         Action = "repeat"
	ClockStep      Action = "clock-step"
	Upgrade        Action = "upgrade"
	Join           Action = "join"
	Heal           Action = "heal"
)

// Live is the Value with which a fault that damages a disk leaves the replica running.
const Live = "live"

// NewOnly is the Value with which BlockPort spares the connections that are open.
const NewOnly = "new"

// Fault is one thing to do to a lab.
type Fault struct {
	Action Action
	// Targets are selectors. Of what they select, the action hits the kinds that it applies to.
	Targets []string
	// Peers select the other side of a network fault, or the destinations of
	// the requests to catch. Empty means all that the targets are not.
	Peers []string
	// OneWay affects only what the targets send to the peers.
	OneWay         bool
	Setting, Value string
	Delay          time.Duration
	Percent        int
	// LargerThan, if set, limits a loss to the packets of more bytes than this.
	LargerThan int
	// Mbit is a link's bandwidth each way, in megabits a second.
	Mbit float64
	// Method is the type of the requests to catch. Empty means every change.
	Method string
	// Count bounds the requests that each target catches. 0 is no bound.
	Count int
	// Image names a copy of a disk, or a store's backup.
	Image string
}

// Injection is a fault that took effect.
type Injection struct {
	// ID is for Undo. It is 0 if there is nothing to undo.
	ID uint64 `json:"id"`
	// At is just before the fault took effect.
	At time.Time `json:"at"`
	// Hit names its targets on this machine.
	Hit []string `json:"hit"`
}

// Undone is a fault that has ended.
type Undone struct {
	At time.Time `json:"at"`
	// Caught counts the requests that Hold, Late or Repeat caught, and
	// Deliveries says what became of those that were sent late or again.
	Caught     int               `json:"caught"`
	Deliveries []inject.Delivery `json:"deliveries,omitempty"`
}

// ActionInfo is a row of the table of actions.
type ActionInfo struct {
	Action  Action
	Summary string
	// Kinds are those that it applies to.
	Kinds []Kind
	// Kernel says that it needs the kernel's packet filter, as in an isolated lab.
	Kernel bool

	check  func(Fault) error
	inject func(*strike) error
}

// Actions returns the table of actions.
func Actions() []ActionInfo {
	all, replicas, agents := processKinds(), []Kind{Replica}, []Kind{Agent}
	stores := []Kind{GlobalStore, CellStore}
	disks, sides := append([]Kind{Replica}, stores...), append(processKinds(), Client)
	return []ActionInfo{
		{Action: Set, Summary: "change a replica's setting, as a careless administrator would", Kinds: replicas, check: checkSetting, inject: (*strike).set},
		{Action: Kill, Summary: "kill; the lab restarts only a host", Kinds: all, inject: (*strike).kill},
		{Action: KeepDown, Summary: "kill, and make every restart fail", Kinds: all, inject: (*strike).keepDown},
		{Action: Start, Summary: "start what is down", Kinds: all, inject: (*strike).start},
		{Action: Freeze, Summary: "stop without closing any connection; this makes a store silent", Kinds: all, inject: (*strike).freeze},
		{Action: Thaw, Summary: "end a freeze", Kinds: all, inject: (*strike).thaw},
		{Action: FreezeServer, Summary: "freeze one of a database server's processes, and leave its guard running", Kinds: replicas, inject: (*strike).freezeServer},
		{Action: KillNode, Summary: "kill a replica's whole process, with every other replica in it", Kinds: replicas, inject: onNodes((*strike).kill)},
		{Action: FreezeNode, Summary: "freeze a replica's whole process, with every other replica in it", Kinds: replicas, inject: onNodes((*strike).freeze)},
		{Action: HangGuard, Summary: "hang a guard so that only the end of its process ends it", Kinds: replicas, inject: (*strike).hangGuard},
		{Action: CrashGuard, Summary: "make a guard panic, which ends its process", Kinds: replicas, inject: (*strike).crashGuard},
		{Action: Steal, Summary: "take a percentage of the time of a host and its replicas, in bursts, as a hypervisor does", Kinds: []Kind{Host}, check: checkSteal, inject: (*strike).steal},
		{Action: PowerLoss, Summary: "kill, dropping unsynced data and the witness; a host takes its replicas along and stays off", Kinds: all, inject: (*strike).powerLoss},
		{Action: DiskEmpty, Summary: "kill, and delete the data", Kinds: disks, check: checkDamage, inject: (*strike).diskEmpty},
		{Action: DiskImage, Summary: "copy the data at one instant", Kinds: disks, check: checkImage, inject: (*strike).diskImage},
		{Action: DiskRollback, Summary: "kill, and put an image in place of the data", Kinds: disks, check: checkImage, inject: (*strike).diskRollback},
		{Action: DiskTear, Summary: "kill, and lose the last bytes of the log", Kinds: replicas, check: checkDamage, inject: (*strike).diskTear},
		{Action: DiskCorrupt, Summary: "kill, and flip a byte early in the log", Kinds: replicas, check: checkDamage, inject: (*strike).diskCorrupt},
		{Action: DiskSlow, Summary: "add a delay to each sync", Kinds: replicas, check: checkDelay, inject: ruled(inject.DiskSlow)},
		{Action: DiskStall, Summary: "block writes and syncs", Kinds: replicas, inject: ruled(inject.DiskStall)},
		{Action: DiskFull, Summary: "fail writes for lack of space", Kinds: replicas, inject: ruled(inject.DiskFull)},
		{Action: HostEmpty, Summary: "a host's power loss, from which it returns with an empty disk", Kinds: []Kind{Host}, inject: (*strike).hostEmpty},
		{Action: PromiseCorrupt, Summary: "kill, and fill the files of its tokens with noise", Kinds: replicas, check: checkWriter, inject: damagingPromises(scramble)},
		{Action: PromiseLost, Summary: "kill, and delete those files", Kinds: replicas, check: checkWriter, inject: damagingPromises(os.Remove)},
		{Action: Partition, Summary: "silently drop the packets between the targets and their peers", Kinds: sides, Kernel: true, inject: (*strike).drop},
		{Action: Loss, Summary: "drop a percentage of those packets", Kinds: sides, Kernel: true, check: checkPercent, inject: (*strike).drop},
		{Action: Bandwidth, Summary: "drop those that exceed a rate", Kinds: sides, Kernel: true, check: checkMbit, inject: (*strike).drop},
		{Action: BlockPort, Summary: "drop what is sent to a replica's database port", Kinds: replicas, Kernel: true, check: checkBlock, inject: (*strike).blockPort},
		{Action: Delay, Summary: "delay replicas' and agents' calls between the targets and their peers, each way", Kinds: []Kind{Agent, Host, Replica}, check: checkDelay, inject: (*strike).delay},
		{Action: StoreSlow, Summary: "let a store's members run only briefly after each delay", Kinds: stores, check: checkDelay, inject: (*strike).storeSlow},
		{Action: StoreReadOnly, Summary: "raise a store's out-of-space alarm, so that it refuses writes", Kinds: stores, inject: (*strike).storeReadOnly},
		{Action: StoreBackup, Summary: "take a snapshot of a store", Kinds: stores, check: checkImage, inject: (*strike).storeBackup},
		{Action: StoreRestore, Summary: "restore a store from a snapshot, and reopen it", Kinds: stores, check: checkImage, inject: (*strike).storeRestore},
		{Action: StoreEmpty, Summary: "restart all of a store's members with no data", Kinds: stores, inject: (*strike).storeEmpty},
		{Action: Hold, Summary: "block an agent's changes, and the repairs that send them", Kinds: agents, check: checkCatch, inject: catching(inject.Hold)},
		{Action: Late, Summary: "lose an agent's changes, and deliver them when the fault ends", Kinds: agents, check: checkCatch, inject: catching(inject.Late)},
		{Action: Repeat, Summary: "deliver an agent's changes, and again when the fault ends", Kinds: agents, check: checkCatch, inject: catching(inject.Repeat)},
		{Action: ClockStep, Summary: "step the wall clock by a delay, which may be negative", Kinds: []Kind{Agent, Replica}, check: checkStep, inject: ruled(inject.ClockStep)},
		{Action: Upgrade, Summary: "stop cleanly and start again, with the lab's own programs if it began on older ones", Kinds: []Kind{GlobalStore, CellStore, Agent, Host, Gateway}, inject: (*strike).upgrade},
		{Action: Join, Summary: "have a new machine join with a token, and start its host", Kinds: []Kind{Host}, inject: (*strike).join},
		{Action: Heal, Summary: "undo every standing fault that hit the targets", Kinds: sides, inject: (*strike).heal},
	}
}

// Info returns an action's row of the table.
func (a Action) Info() (ActionInfo, error) {
	var names []string
	for _, info := range Actions() {
		if info.Action == a {
			return info, nil
		}
		names = append(names, string(info.Action))
	}
	return ActionInfo{}, fmt.Errorf("there is no action %q: use one of %s", a, strings.Join(names, ", "))
}

// Validate checks all of a fault but its selectors, with no lab.
func (f Fault) Validate() error {
	info, err := f.Action.Info()
	if err != nil || info.check == nil {
		return err
	}
	if err := info.check(f); err != nil {
		return fmt.Errorf("%s: %w", f.Action, err)
	}
	return nil
}

func checkSetting(f Fault) error {
	if f.Setting == "" || f.Value == "" {
		return errors.New("give a setting and a value: fetch, apply, ack or read-only with yes or no; or source with a replica, an address or none")
	}
	return nil
}

func checkDamage(f Fault) error {
	if f.Value != "" && f.Value != Live {
		return fmt.Errorf("the value is %q or nothing, not %q", Live, f.Value)
	}
	return nil
}

func checkImage(f Fault) error {
	if f.Image == "" {
		return checkDamage(f)
	}
	return errors.Join(config.CheckName(f.Image), checkDamage(f))
}

func checkDelay(f Fault) error {
	if f.Delay <= 0 {
		return errors.New("give a delay above zero")
	}
	return nil
}

func checkStep(f Fault) error {
	if f.Delay == 0 {
		return errors.New("give the size of the step as a delay")
	}
	return nil
}

func checkPercent(f Fault) error {
	if f.Percent < 1 || f.Percent > 100 {
		return fmt.Errorf("give a percentage from 1 to 100, not %d", f.Percent)
	}
	if f.LargerThan < 0 || f.LargerThan >= maxPacket {
		return fmt.Errorf("a packet has fewer than %d bytes", maxPacket)
	}
	return nil
}

func checkMbit(f Fault) error {
	if !(f.Mbit >= 0.1 && f.Mbit <= 100_000) {
		return errors.New("give the bandwidth as mbit, from 0.1 to 100000")
	}
	return nil
}

func checkBlock(f Fault) error {
	if f.Value != "" && f.Value != NewOnly {
		return fmt.Errorf("the value is %q or nothing, not %q", NewOnly, f.Value)
	}
	return nil
}

func checkWriter(f Fault) error {
	if f.Value != "" && f.Value != string(Replica) && f.Value != string(Host) {
		return fmt.Errorf("the value is %s or %s for the file that one of them writes, or nothing for both, not %q", Replica, Host, f.Value)
	}
	return nil
}

func checkCatch(f Fault) error {
	methods := []string{"MendRequest", "FenceRequest", "SyncRequest", "ConvertRequest", "InstallRequest", "StartRequest", "RetireRequest"}
	if f.Method != "" && !slices.Contains(methods, f.Method) {
		return fmt.Errorf("the method is one of %s, not %q", strings.Join(methods, ", "), f.Method)
	}
	if f.Count < 0 || f.Delay < 0 {
		return errors.New("neither the count nor the delay may be negative")
	}
	return nil
}
