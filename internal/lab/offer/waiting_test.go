//go:build long

package offer

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func TestABidCountsOnWorkThatCanWait(t *testing.T) {
	bidKW := func(loggedWaitS string, classWaitS float64) float64 {
		random := rand.New(rand.NewPCG(1, 0))
		log := []byte("request_log,at_s,class,prompt_tokens,output_tokens,max_tokens,idempotency,outcome,may_wait_s\n")
		for atS := 0.0; atS < BlockS; atS += random.ExpFloat64() / 80 {
			log = fmt.Appendf(log, "1,%.3f,large,2000,150,200,,completed,%s\n", atS, loggedWaitS)
		}
		path := filepath.Join(t.TempDir(), "requests.csv")
		require.NoError(t, os.WriteFile(path, log, 0o600))
		const least = "format: 1\nmodels: {large: [m]}\ncontrollers: [{name: c, raft: 'c:1', feed: 'c:2', url: 'http://c:3'}]\n"
		c, err := config.Read("site.yaml", strings.NewReader(least+fmt.Sprintf("classes: {large: {pools: [large], may_wait_s: %g}}", classWaitS)))
		require.NoError(t, err)
		site, err := SiteOfConfig(c, Sizing{Fleet: scenario.Fleet{Large: 40, Routers: 2}, Profiles: [2]string{"larkspur-large"}})
		require.NoError(t, err)
		source, err := OfFiles(t.Context(), site, Options{}, path)
		require.NoError(t, err)
		defer source.Close()
		hours, err := pastHours(t, source, site, Options{HoldS: 60})
		require.NoError(t, err)
		return hours[0].BidKW
	}
	plainKW, byKeyKW := bidKW("", 0), bidKW("3600.000", 0)
	assert.Greater(t, byKeyKW, 2*plainKW)
	assert.Equal(t, byKeyKW, bidKW("", 3600), "a class's setting counts where the log has none")
}
