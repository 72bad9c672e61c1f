package membership

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Ledgers of 0.7.0 hold such entries.
func TestEntriesThatListDepartedWorkersReplayAsTheyDid(t *testing.T) {
	pool := fleet.Large.Workers()
	var leaves Change
	require.NoError(t, json.Unmarshal([]byte(`{"departed":[{"Gate":"a","Pool":"large/prefill","Revision":"1"},`+
		`{"Gate":"a","Pool":"large/prefill","Revision":"2"},{"Gate":"b","Engines":5,"Pool":"large/prefill"},{"Gate":"c","Pool":"large/prefill"}]}`), &leaves))
	record := new(Record).Apply(time.Unix(1, 0), &leaves)
	require.Len(t, record.Departed, 4)

	var sameName, sameEngines Gate
	sameName.Name, sameName.Instances = "a", []plan.Instance{{Pool: pool, Revision: "1"}}
	sameEngines.Name, sameEngines.Engines, sameEngines.Instances = "d", 5, []plan.Instance{{Pool: pool}}
	record = record.Apply(time.Unix(2, 0), &Change{Join: Gates{sameName, sameEngines}})
	assert.Equal(t, []DepartedWorker{{Gate: "c", Pool: pool, LeftAtMS: 1000}}, record.Departed)
}
