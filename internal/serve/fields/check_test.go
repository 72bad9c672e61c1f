package fields_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

func TestAProblemNamesItsField(t *testing.T) {
	rule := fields.Object(fields.Members{
		"name": fields.String.Needed(), "size": fields.Word("small", "large"), "note": fields.Ignore("nobody reads it"),
		"gift": fields.Reject("cannot be wrapped", "false", `{"paper":"none"}`),
		"items": fields.List(fields.OneOf("type", fields.Variants{
			"cup": fields.Object(fields.Members{"count": fields.Number}), "pot": fields.AnyObject, "urn": fields.Reject("is sold out"),
		})).OrString(),
	})
	var many []string
	for number := range fields.MaxMembers {
		many = append(many, fmt.Sprintf(`"%d":null`, number))
	}
	for members, want := range map[string]string{
		`"size":null,"other":null,"note":[1],"items":"all"`:                "",
		`"gift":{ "paper": "none" }`:                                       "",
		`"items":[{"type":"cup_20260101","count":1},{"type":"pot","x":1}]`: "",

		`"gift":true`:                       "gift cannot be wrapped",
		`"other":1`:                         "other is not a field that Ebbgate knows, so it cannot be passed on",
		`"name":"b"`:                        "name appears twice",
		`"size":"huge"`:                     `size is "huge", and must be small or large`,
		`"items":7`:                         "items must be a string or an array",
		`"items":[null]`:                    "items[0] must be an object",
		`"items":[{"type":"pot"},{}]`:       "items[1].type is required, and must be a string",
		`"items":[{"type":"urn"}]`:          `items[0].type is "urn", which is sold out`,
		`"items":[{"type":"cup_2"}]`:        `items[0].type is "cup_2", and must be cup or pot`,
		`"items":[{"type":"cup","size":1}]`: "items[0].size is not a field that Ebbgate knows, so it cannot be passed on",
		strings.Join(many, ","):             " has more than 256 fields",
	} {
		got := ""
		if problem := rule.Check(gjson.Parse(`{"name":"a",` + members + `}`)); problem != nil {
			got = problem.Path + " " + problem.Why
		}
		assert.Equal(t, want, got, "%.80s", members)
	}
	assert.Equal(t, &fields.Problem{Path: "name", Why: "is required"}, rule.Check(gjson.Parse(`{"name":null}`)))
	open := rule.AndOthers()
	assert.Nil(t, open.Check(gjson.Parse(`{"name":"a","other":1}`)))
}
