package openadr

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

func TestACeilingIsReportedAsCurtailingOnlyWhileItBinds(t *testing.T) {
	const want = "10 PT20S RUNNING_NORMAL %[1]s 11 PT20S RUNNING_CURTAILED %[1]s"
	for quality, newLeader := range map[string]bool{qualityOK: false, qualityEstimated: true} {
		t.Run(quality, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				l.put("slack", asks(in(5*time.Second), "PT20S", capacityLimit, 9000)+`, "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`)
				time.Sleep(30 * time.Second)
				l.put("both", fmt.Sprintf(`"reportDescriptors": [{"payloadType": "OPERATING_STATE"}], "intervals": [%s, %s, %s]`,
					ceilingFrom(10, 5*time.Second, 9000), ceilingFrom(11, 35*time.Second, 6500), ceilingFrom(12, time.Hour, 9000))+`, "duration": "PT80S"`)
				time.Sleep(65 * time.Second)
				if newLeader {
					l.failOver()
				}
				time.Sleep(30 * time.Second)
				assert.Equal(t, []string{"10 PT20S RUNNING_NORMAL OK", fmt.Sprintf(want, quality)}, l.reported("OPERATING_STATE"))
			})
		})
	}
}

func TestAnotherCutDoesNotMakeASlackCeilingCurtail(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.publish("slack", asks(in(5*time.Second), "PT20S", capacityLimit, 20000)+`, "reportDescriptors": [{"payloadType": "OPERATING_STATE"}]`)
		_, err := l.client.Curtail(t.Context(), command.Request{ID: "own", CutKW: new(500.0), ForS: 10, Alongside: true})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		assert.Equal(t, []string{"10 PT20S RUNNING_NORMAL OK"}, l.reported("OPERATING_STATE"))
	})
}

func ceilingFrom(id int, wait time.Duration, kw int) string {
	return fmt.Sprintf(`{"id": %d, "intervalPeriod": {"start": %q, "duration": "PT20S"}, "payloads": [{"type": %q, "values": [%d]}]}`,
		id, in(wait), capacityLimit, kw)
}
