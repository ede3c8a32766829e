package sim

import (
	"fmt"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// eachForgottenOrder gives the shard a hold or a mode, and plays a script that has every store lose it.
func eachForgottenOrder(t *testing.T, script func(s story, forget func())) {
	const ofTheShard, observeOnly = 8, 0
	for action, variant := range map[Action]int{Hold: ofTheShard, ChangeMode: observeOnly} {
		for _, way := range []int{fromImages, emptied} {
			t.Run(fmt.Sprint(action, way), func(t *testing.T) {
				t.Parallel()
				tell(t, withSpares("abc"), func(s story) {
					s.run(2 * time.Second)
					s.takeImages()
					s.hit(action, "a1", variant)
					s.run(time.Second)
					script(s, func() { s.hitFor(ForgetOrders, "a1", way, time.Second) })
				})
			})
		}
	}
}

func TestOrderThatEveryStoreForgetsStillStopsRepairs(t *testing.T) {
	eachForgottenOrder(t, func(s story, forget func()) {
		forget()
		s.hit(Kill, "b1", 0)
		s.hit(Kill, "a1", 0)
		s.run(20 * time.Second)
		s.expect(!s.replica("b1").running() && !s.replica("a1").running(), "a replica was started")
		s.expect(s.term() == 1, "the shard failed over")
	})
}

func TestAgentAsksAHostThatComesUpLateBeforeItStartsItsReplica(t *testing.T) {
	eachForgottenOrder(t, func(s story, forget func()) {
		for _, id := range []string{"a1", "b1", "c1"} {
			s.hitFor(KillHost, id, 0, 6*time.Second)
		}
		forget()
		s.hit(Kill, "b1", 0)
		s.run(20 * time.Second)
		s.expect(!s.replica("b1").running(), "b1 was started")
	})
}

func TestHostThatAnswersOtherQuestionsIsNotTakenToHaveNoOrders(t *testing.T) {
	eachForgottenOrder(t, func(s story, forget func()) {
		for _, a := range s.agents {
			a.loses = is[*api.OrdersRequest]
			defer func() { a.loses = nil }()
		}
		forget()
		s.hit(Kill, "b1", 0)
		s.run(20 * time.Second)
		s.expect(!s.replica("b1").running(), "b1 was started")
	})
}

func TestOtherCellsHostsTellOfAnOrderAboutADeadMachine(t *testing.T) {
	eachForgottenOrder(t, func(s story, forget func()) {
		s.hit(PowerOff, "b1", 0)
		forget()
		s.run(40 * time.Second)
		s.expect(len(s.replacements("b1")) == 0, "b1 was replaced")
	})
}

func TestStoresThatWentBackUnnoticedAreReopenedAndGetTheirSpecsBack(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.run(2 * time.Second)
		s.takeImages()
		s.hit(ChangeMode, "a1", 0)
		s.run(time.Second)
		s.hitFor(ForgetOrders, "a1", fromImages, time.Second)
		s.until(10*time.Second, "the global store is reopened", func() bool { return s.epoch > 0 })
		s.run(5 * time.Second)
		s.world.Do(s.operator, func() {
			specs, err := s.admin().Specs()
			s.expect(err == nil && specs[0].GetMode() == api.Mode_MODE_OBSERVE_ONLY, "the stores have %v: %v", specs, err)
		})
	})
}

// startAlone restarts b1's agent on an emptied store, with every other store down.
func (s story) startAlone() {
	s.run(2 * time.Second)
	s.hit(GlobalOutage, "a1", down)
	s.hit(CellOutage, "a1", down)
	s.hit(CellOutage, "c1", down)
	s.hitFor(KillAgent, "b1", 0, time.Second)
	s.hit(CellRestore, "b1", 0)
}

func TestAgentThatHearsNoStoreRepairsOnItsHostsWord(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.startAlone()
		s.hit(Kill, "b1", 0)
		s.until(10*time.Second, "b1 follows", s.follows("b1"))
	})
}

func TestAgentThatNobodyTellsOfOrdersRepairsNothing(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.startAlone()
		b := s.cells[1].agents[0]
		b.loses = is[*api.OrdersRequest]
		s.hit(Misconfigure, "b1", applyOff)
		s.run(30 * time.Second)
		s.expect(!s.follows("b1")(), "b1 was mended")
		b.loses = nil
		s.until(time.Minute, "b1 follows", s.follows("b1"))
	})
}

func is[M transport.Message](m transport.Message) bool {
	_, is := m.(M)
	return is
}
