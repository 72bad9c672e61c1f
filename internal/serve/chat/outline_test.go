package chat

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

func TestAnOutlineSaysWhatItsTextSays(t *testing.T) {
	pieces := []string{"word ", "語", `\n`, `\"`, `\\`, `\/`, `\u00e9`, `\ud83d\ude42`, `\ud83d `, "{[", ":", "#", "]", " !"}
	random := rand.New(rand.NewPCG(1, 1))
	var value func(depth int) string
	quoted := func() string {
		var text strings.Builder
		for range []int{0, 3, 70, 200}[random.IntN(4)] {
			text.WriteString(pieces[random.IntN(len(pieces))])
		}
		return `"` + text.String() + `"`
	}
	value = func(depth int) string {
		switch random.IntN(5 - 2*min(depth/3, 1)) {
		case 0:
			return "12"
		case 3:
			return "[" + value(depth+1) + " , " + value(depth+1) + "]"
		case 4:
			return "{ " + quoted() + " :" + value(depth+1) + `,"b":` + value(depth+1) + "}"
		}
		return quoted()
	}
	var same func(o *outline, short, full gjson.Result)
	same = func(o *outline, short, full gjson.Result) {
		require.Equal(t, full, o.expand(short))
		require.Equal(t, full.Str, o.text(short))
		if full.Type == gjson.JSON {
			require.Equal(t, short, o.shorten(full))
			compareMembers(t, short, full, func(short, full gjson.Result) { same(o, short, full) })
		}
		if full.IsObject() && full.Get("b").IsArray() {
			compareItems(t, Document{outline: o}, full.Get("b"))
		}
	}
	cuts, invalid := 0, 0
	for range 3000 {
		text := []byte(" [" + value(0) + "]")
		before := Document{outline: newOutline(slices.Clone(text))}.longStrings()
		if at := random.IntN(2 * len(text)); at > 1 && at < len(text) {
			text = slices.Replace(text, at, at+random.IntN(2), []byte("\"\\\n:,u")[random.IntN(6)])
		}
		o, knowing := newOutline(text), newOutlineKnowing(text, before)
		require.Equal(t, string(o.short), string(knowing.short), "the strings that it knows may since have changed")
		require.Equal(t, string(o.decoded), string(knowing.decoded))
		require.True(t, slices.Equal(o.cuts, knowing.cuts))
		require.Equal(t, gjson.ValidBytes(text), gjson.ValidBytes(o.short), "%s", text)
		if gjson.ValidBytes(text) {
			compareMembers(t, o.root(), view(text), func(short, full gjson.Result) { same(o, short, full) })
			cuts += len(o.cuts)
		} else {
			invalid++
		}
		o.release()
	}
	require.Greater(t, min(cuts, invalid), 300)
}

func compareMembers(t *testing.T, short, full gjson.Result, compare func(short, full gjson.Result)) {
	list := func(parent gjson.Result) (keys []string, values []gjson.Result) {
		for key, value := range parent.ForEach {
			keys, values = append(keys, key.Raw), append(values, value)
		}
		return keys, values
	}
	shortKeys, shortValues := list(short)
	fullKeys, fullValues := list(full)
	require.Equal(t, fullKeys, shortKeys)
	for at := range fullValues {
		compare(shortValues[at], fullValues[at])
	}
}

func compareItems(t *testing.T, d Document, list gjson.Result) {
	var want, got []Fields
	for _, value := range list.ForEach {
		want = append(want, Fields{})
		for key, member := range value.ForEach {
			want[len(want)-1][key.Str] = member
		}
	}
	d.Each(list, func(item Fields) *fields.Problem {
		got = append(got, maps.Clone(item))
		return nil
	})
	require.Equal(t, want, got)
}

func FuzzAStringIsDecodedAsTheStandardLibraryDoes(f *testing.F) {
	for _, sign := range []string{`\"#`, `\\]`, `\ud83d\ude42`, `\ud83d`, `\u00zz`, `\ud83d\udezz`, `\x`, "\n", `"`, `\`} {
		for before := blockBytes - 13; before <= blockBytes; before++ { // so that each sign spans two blocks
			f.Add(strings.Repeat("a", before) + sign)
			f.Add(strings.Repeat("a", before) + sign + strings.Repeat("語", blockBytes))
		}
	}
	f.Fuzz(func(t *testing.T, content string) {
		o, want := outline{full: []byte(`"` + content + `"`)}, ""
		end, valid := o.decode(1)
		err := json.Unmarshal(o.full, &want)
		require.Equal(t, err == nil, valid && strings.Trim(string(o.full[end:]), " \t\r\n") == "")
		if err == nil && utf8.ValidString(content) {
			require.Equal(t, want, string(o.decoded))
		}
	})
}
