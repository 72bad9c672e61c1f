package openadr

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/loop"
)

// rebootAhead restarts every controller on a host whose clock is 3 hours ahead.
func (l *link) rebootAhead() {
	l.Stop(l.Names...)
	l.Skew.Store(int64(3 * time.Hour))
	for _, name := range l.Names {
		l.Start(name)
	}
}

// recallTime does what a leader does before its first plan, if gates have kept the time.
func (l *link) recallTime() {
	for _, name := range l.Names {
		l.Node(name).Ledger.RecallTime(time.Now().UTC())
		l.Node(name).Stale.Store(nil)
	}
}

func TestNoEventIsJudgedBeforeTheFirstPlanHasSettledTheTime(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.put("e", asks(in(0), "PT1H", simpleLevel, 1))
		time.Sleep(aPoll)
		l.rebootAhead()
		for _, name := range l.Names {
			l.Node(name).Stale.Store(&loop.Account{})
		}
		l.put("later", asks(in(2*time.Hour), "PT2H", simpleLevel, 2))
		l.Leader()
		time.Sleep(time.Second)
		l.recallTime()
		time.Sleep(aPoll)
		assert.Equal(t, []string{"e 400 active", "later 800 scheduled"}, l.ledger())
	})
}

func TestAStepOfTheSitesTimeDuringAPollWithdrawsNoOptOut(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.put("e", asks(in(0), "PT1H", simpleLevel, 1))
		time.Sleep(aPoll)
		_, err := l.ven().cfg.Control.Release(t.Context(), "operator", l.ven().commands()[0].ID)
		require.NoError(t, err)
		time.Sleep(aPoll)
		l.rebootAhead()
		recall := sync.OnceFunc(l.recallTime)
		l.with(func() {
			l.interfere = func(_ http.ResponseWriter, r *http.Request) bool {
				if strings.HasSuffix(r.URL.Path, "/events") {
					recall()
				}
				return false
			}
		})
		l.Leader()
		time.Sleep(2 * aPoll)
		assert.Equal(t, []string{"e 400 released"}, l.ledger())
	})
}
