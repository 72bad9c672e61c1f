package record

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLinesAreWhatTheLibraryWritesForEveryField(t *testing.T) {
	var got, want bytes.Buffer
	w, library := &Writer{out: &got, encoder: json.NewEncoder(&got)}, json.NewEncoder(&want)
	for _, r := range withEachField[Request](t) {
		w.Request(r)
		require.NoError(t, library.Encode(line{Request: &r}))
	}
	for _, e := range withEachField[Engine](t) {
		w.Engine(e)
		require.NoError(t, library.Encode(line{Engine: &e}))
	}
	require.NoError(t, w.err)
	assert.Equal(t, want.String(), got.String())
}

// withEachField returns a record for each field, in which only that is set.
func withEachField[Record any](t *testing.T) (records []Record) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Record]()) {
		if field.Anonymous || !field.IsExported() {
			continue
		}
		var record Record
		switch value := reflect.ValueOf(&record).Elem().FieldByIndex(field.Index); {
		case value.CanInt():
			value.SetInt(1)
		case value.CanUint():
			value.SetUint(1)
		case value.CanFloat():
			value.SetFloat(123.456789012)
		case value.Kind() == reflect.Bool:
			value.SetBool(true)
		case value.Kind() == reflect.String:
			value.SetString("word")
		case value.Kind() == reflect.Slice:
			value.Set(reflect.MakeSlice(field.Type, 1, 1))
		case value.Kind() == reflect.Pointer:
			value.Set(reflect.New(field.Type.Elem()))
		case field.Type == reflect.TypeFor[Search]():
			value.Set(reflect.ValueOf(Search{RoundTrips: 1, Proposals: 3, Declines: 2, Woke: true}))
		default:
			require.Fail(t, "cannot set a field", field.Name)
		}
		records = append(records, record)
	}
	return records
}
