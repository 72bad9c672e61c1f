package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/offer"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

// writeClassLog writes a log of one class that one model served, over the same two minutes as those of withLogs.
func writeClassLog(t *testing.T, path, class, model string, perS int) {
	start := time.Date(2027, 1, 5, 19, 28, 0, 0, time.UTC)
	log := []byte("request_log,time,at_s,key,class,idempotency,prompt_tokens,output_tokens,model,outcome\n")
	for atS := range 120 {
		at := start.Add(time.Duration(atS) * time.Second)
		row := fmt.Sprintf("1,%s,%d,shop,%s,,500,300,%s,completed\n", at.Format(time.RFC3339), at.Unix(), class, model)
		log = append(log, strings.Repeat(row, perS)...)
	}
	require.NoError(t, os.WriteFile(path, log, 0o600))
}

func bidFrom(t *testing.T, logs string) (hour offer.Hour, retiredRows map[string]int) {
	out, problem, _ := verb(t, "offer --hold 1m --routers 1 --json "+logs)
	require.Empty(t, problem)
	var printed struct {
		NextDay     []offer.Hour   `json:"next_day"`
		RetiredRows map[string]int `json:"retired_rows"`
	}
	require.NoError(t, json.Unmarshal([]byte(out), &printed))
	require.Len(t, printed.NextDay, 1)
	return printed.NextDay[0], printed.RetiredRows
}

func TestOfferLeavesOutTheRowsOfRetiredModels(t *testing.T) {
	withLogs(t)
	writeClassLog(t, "b.csv", "b", "gone", 2)
	writeClassLog(t, "c.csv", "c", "gone-too", 1)
	without, none := bidFrom(t, "0.csv 1.csv")
	with, retiredRows := bidFrom(t, "0.csv b.csv 1.csv c.csv")
	assert.Positive(t, with.BidKW)
	assert.Equal(t, without, with)
	assert.Empty(t, none)
	assert.Equal(t, map[string]int{"b": 240, "c": 120}, retiredRows)

	out, _, _ := verb(t, "offer --hold 1m --routers 1 0.csv b.csv c.csv")
	assert.Contains(t, out, `the config no longer has: 240 of the class "b", 120 of the class "c".`)
}

func TestARetiredClassOfAServedModelNeverRaisesABid(t *testing.T) {
	longtest.Only(t)
	withLogs(t)
	without, _ := bidFrom(t, "0.csv 1.csv")

	// A little more traffic would give the site more to cut, but its clients may have gone.
	writeClassLog(t, "gold.csv", "gold", "little", 4)
	writeClassLog(t, "moved.csv", "small", "little", 4)
	moved, _ := bidFrom(t, "0.csv 1.csv moved.csv")
	require.Greater(t, moved.BidKW, without.BidKW)
	light, _ := bidFrom(t, "0.csv 1.csv gold.csv")
	assert.Equal(t, without, light)

	// Much more would leave it nothing to cut, and its clients may have moved to the pool's other class.
	writeClassLog(t, "gold.csv", "gold", "big", 80)
	heavy, _ := bidFrom(t, "0.csv 1.csv gold.csv")
	assert.Equal(t, offer.Overload, heavy.Limit)
	assert.Zero(t, heavy.BidKW+heavy.MostKW+heavy.WithNoticeKW)
}

func TestOfferRefusesClassesThatCannotHaveBeenRetired(t *testing.T) {
	withLogs(t)
	writeClassLog(t, "b.csv", "b", "gone", 1)
	writeClassLog(t, "gold.csv", "gold", "big", 1)
	require.NoError(t, os.WriteFile("trace.csv", []byte("0,large,500,100\n60,lagre,500,100\n119,large,500,100\n"), 0o600))
	for files, cause := range map[string]string{
		"b.csv":                           `no row has one of the site's classes, which are large, small, flex: the logs have 120 of the class "b"`,
		"b.csv gold.csv":                  "no row has one of the site's classes",
		"trace.csv":                       `line 2: class: is "lagre", but must be one of the site's classes`,
		"0.csv b.csv --large 4 --small 4": `class: is "b", but must be one of the site's classes`,
	} {
		_, problem, _ := verb(t, "offer --hold 1m "+files)
		assert.Contains(t, problem, cause, files)
	}
}
