package verdict

import (
	"math"
	"time"

	"cellmend/api"
)

// loadBetween turns two of a host's measurements into shares of the time between them, and blends those with the load
// before. It returns nil unless the second follows from the first, as it does not after a restart.
func loadBetween(first, second *api.MachineUse, before *api.MachineLoad) *api.MachineLoad {
	grown := func(total func(*api.MachineUse) uint64) float64 { return float64(int64(total(second) - total(first))) }
	elapsed, processors := grown((*api.MachineUse).GetClockNanos), grown((*api.MachineUse).GetProcessorNanos)
	if first == nil || elapsed <= 0 || processors <= 0 {
		return nil
	}
	percent := func(part func(*api.MachineUse) uint64, whole float64) uint32 {
		return uint32(math.Round(100 * min(max(grown(part)/whole, 0), 1)))
	}
	load := &api.MachineLoad{
		IdlePercent:              percent((*api.MachineUse).GetIdleNanos, processors),
		StolenPercent:            percent((*api.MachineUse).GetStolenNanos, processors),
		ProcessorPressurePercent: percent((*api.MachineUse).GetProcessorPressureNanos, elapsed),
		DiskPressurePercent:      percent((*api.MachineUse).GetDiskPressureNanos, elapsed),
		// One long stop must not count for longer than a short one does.
		LateMs:   uint32(min(time.Duration(second.GetLateNanos()).Milliseconds(), 4*lateMs)),
		Capacity: second.GetCapacity(),
	}
	if before != nil {
		// A shortage shows at once, and its end only by halves.
		load.IdlePercent = min(load.GetIdlePercent(), (load.GetIdlePercent()+before.GetIdlePercent()+1)/2)
		load.StolenPercent = fading(load.GetStolenPercent(), before.GetStolenPercent())
		load.ProcessorPressurePercent = fading(load.GetProcessorPressurePercent(), before.GetProcessorPressurePercent())
		load.DiskPressurePercent = fading(load.GetDiskPressurePercent(), before.GetDiskPressurePercent())
		load.LateMs = fading(load.GetLateMs(), before.GetLateMs())
	}
	return load
}

func fading(now, before uint32) uint32 { return max(now, (now+before)/2) }
