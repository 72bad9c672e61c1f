package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/profiles"
)

// setup is one way to configure the replicas. All start on leastconn and go to `balance first` at the command.
type setup struct {
	// tuned uses knowledge of the traffic that an operator would not have. Each
	// replica's maxconn follows its share of requests; and each lists the
	// instances that will stay busy in its own order, so that the replicas do not
	// all fill the same one first. Without it, all replicas are alike.
	tuned bool
	// packed is the sum of the replicas' maxconn on a large instance.
	packed   float64
	moveFlex bool
}

// smallPackedShare scales packed for small instances, whose target for a token is tighter.
const smallPackedShare = 0.8

var setupPattern = regexp.MustCompile(`^(plain|tuned)-([1-9][0-9]{0,2})(-move)?$`)

func parseSetup(name string) (setup, error) {
	parts := setupPattern.FindStringSubmatch(name)
	if parts == nil {
		return setup{}, fmt.Errorf("--run: %q is neither ebbgate nor a setup such as tuned-120-move", name)
	}
	packed, err := strconv.ParseFloat(parts[2], 64)
	return setup{tuned: parts[1] == "tuned", packed: packed, moveFlex: parts[3] != ""}, err
}

func (s setup) poolOf(class larkspur.Class, cutting bool) larkspur.Pool {
	if class == larkspur.ClassFlex && cutting && s.moveFlex {
		return larkspur.Small
	}
	return class.Home()
}

// layout is what a setup comes to for one scenario's traffic.
type layout struct {
	setup
	// maxconn has an entry for each replica.
	maxconn [larkspur.PoolCount][]int
	// busy is how many instances the cut's traffic fills.
	busy [larkspur.PoolCount]int
}

func newLayout(s *scenario.Scenario, how setup) (*layout, error) {
	arrivals, err := traffic.Open(s)
	if err != nil {
		return nil, err
	}
	defer arrivals.Close()
	var promptTokens, outputTokens [larkspur.PoolCount]float64
	sent, byReplica := 0.0, make([]float64, s.Fleet.Routers)
	for a, ok := arrivals.Next(); ok; a, ok = arrivals.Next() {
		pool := how.poolOf(a.Class, true)
		promptTokens[pool] += float64(a.PromptTokens)
		outputTokens[pool] += float64(a.AnswerTokens())
		byReplica[a.Router%len(byReplica)]++
		sent++
	}

	l := &layout{setup: how}
	for pool, packed := range [larkspur.PoolCount]float64{how.packed, how.packed * smallPackedShare} {
		// Rounding the running sum keeps the total where it was asked to be.
		wanted, given := 0.0, 0
		for _, count := range byReplica {
			maxconn := max(1, int(math.Round(packed/float64(len(byReplica)))))
			wanted += packed * count / sent
			if how.tuned {
				maxconn = max(1, int(math.Round(wanted))-given)
			}
			l.maxconn[pool] = append(l.maxconn[pool], maxconn)
			given += maxconn
		}
		profile := profiles.Larkspur(larkspur.Pool(pool).Name())
		workS := profile.PrefillS(promptTokens[pool]) + outputTokens[pool]/float64(given)*profile.DecodeS(float64(given))
		l.busy[pool] = int(workS / s.DurationS)
	}
	return l, arrivals.Err()
}

const configHead = `global
  nbthread 1
  maxconn 4000
  stats socket unix@%s level admin
  set-var proc.cutting int(0)

defaults
  mode http
  timeout connect 5s
  timeout client 5m
  timeout server 5m
  option http-no-delay
  option http-server-close

frontend chat
  bind fd@3
  http-request wait-for-body time 1s at-least 32
  acl cutting var(proc.cutting) -m int eq 1
`

// config writes one replica's configuration. HAProxy 2.6 cannot change a
// backend's algorithm while it runs, so each pool has two backends and the command flips a variable.
func (l *layout) config(replica int, socketPath string, engines [larkspur.PoolCount][]string) string {
	text := &strings.Builder{}
	fmt.Fprintf(text, configHead, socketPath)
	for _, class := range larkspur.Classes {
		fmt.Fprintf(text, "  acl %s req.body -m beg '{\"model\":\"%[1]s\"'\n", class)
		fmt.Fprintf(text, "  use_backend %s_packed if %s cutting\n", l.poolOf(class, true), class)
		fmt.Fprintf(text, "  use_backend %s_spread if %s\n", l.poolOf(class, false), class)
	}
	random := rand.New(rand.NewPCG(uint64(replica), 0))
	for _, pool := range larkspur.Pools {
		addresses := engines[pool]
		fmt.Fprintf(text, "\nbackend %s_spread\n  balance leastconn\n", pool)
		for _, index := range random.Perm(len(addresses)) { // or replicas would break ties alike
			fmt.Fprintf(text, "  server e%d %s\n", index, addresses[index])
		}

		fmt.Fprintf(text, "\nbackend %s_packed\n  balance first\n", pool)
		var order []int
		if l.tuned {
			order = random.Perm(min(l.busy[pool], len(addresses)))
		}
		for len(order) < len(addresses) {
			order = append(order, len(order))
		}
		for _, index := range order {
			fmt.Fprintf(text, "  server e%d %s maxconn %d\n", index, addresses[index], l.maxconn[pool][replica])
		}
	}
	return text.String()
}
