package record

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnEnginesLineIsWhatTheLibraryWrites(t *testing.T) {
	full := Engine{123.456789012, Start, 1 << 40, Instance{1, 12}, 1, 2, 3, 4}
	for field, value := range reflect.ValueOf(full).Fields() {
		require.False(t, value.IsZero(), "%s is not tested", field.Name)
	}
	for _, e := range []Engine{full, {Step: End}} {
		want, err := json.Marshal(line{Engine: &e})
		require.NoError(t, err)
		assert.Equal(t, string(want)+"\n", string(e.appendLine(nil)))
	}
}
