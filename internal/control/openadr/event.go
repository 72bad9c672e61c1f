package openadr

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// event is the part of the standard's event that matters here.
type event struct {
	ID                 string              `json:"id"`
	Created            instant             `json:"createdDateTime"`
	Modified           instant             `json:"modificationDateTime"`
	ProgramID          string              `json:"programID"`
	Name               string              `json:"eventName"`
	Priority           *int                `json:"priority"`
	Targets            []string            `json:"targets"`
	Duration           *duration           `json:"duration"`
	Period             period              `json:"intervalPeriod"`
	Intervals          []interval          `json:"intervals"`
	PayloadDescriptors []payloadDescriptor `json:"payloadDescriptors"`
	ReportDescriptors  []reportDescriptor  `json:"reportDescriptors"`

	// unreadable is why the rest could not be decoded. One bad event must not hide the others.
	unreadable error
	// digest stands for all of the event but the time at which it was written.
	digest  string
	program program
	// called is what a start of "now" stands for: see memos.calledAt. unjudged is why that cannot be told yet.
	called   time.Time
	unjudged error
	// early lets randomizeStart bring its start forward: see wasRecordedEarly.
	early bool
}

// changed is when the VTN last wrote the event.
func (e event) changed() time.Time { return cmp.Or(e.Modified, e.Created).Truncate(time.Millisecond) }

// rank is lower for the event that wins a conflict.
func (e event) rank() int {
	if e.Priority == nil {
		return math.MaxInt
	}
	return *e.Priority
}

var objectIDPattern = regexp.MustCompile(`^[a-zA-Z0-9_-]{1,128}$`)

// readEvent fails only if the event has no usable id.
func readEvent(raw json.RawMessage) (event, error) {
	var head struct {
		ID string `json:"id"`
	}
	if json.Unmarshal(raw, &head) != nil || !objectIDPattern.MatchString(head.ID) {
		return event{}, fmt.Errorf("an event has no valid id: %.40q", head.ID)
	}
	var e event
	if err := json.Unmarshal(raw, &e); err != nil {
		return event{ID: head.ID, unreadable: err}, nil //nolint:nilerr // It is reported with the event.
	}
	var members map[string]any
	_ = json.Unmarshal(raw, &members) // It has just been read as an object.
	delete(members, "modificationDateTime")
	e.digest = digestOf(members)
	return e, nil
}

type period struct {
	Start     *instant  `json:"start,omitempty"`
	Duration  *duration `json:"duration,omitempty"`
	Randomize *duration `json:"randomizeStart,omitempty"`
}

type interval struct {
	ID       int       `json:"id"`
	Period   period    `json:"intervalPeriod"`
	Payloads []payload `json:"payloads"`
}

type payload struct {
	Type   string `json:"type"`
	Values []any  `json:"values"`
}

type payloadDescriptor struct {
	ObjectType  string `json:"objectType"`
	PayloadType string `json:"payloadType"`
	ReadingType string `json:"readingType,omitempty"`
	Units       string `json:"units,omitempty"`
}

// instant is zero for the standard's "0001-01-01", which means now, or next.
type instant struct{ time.Time }

func (i *instant) UnmarshalJSON(raw []byte) (err error) {
	text := strings.Trim(string(raw), `"`)
	if text == "null" || strings.HasPrefix(text, "0001-01-01") {
		return nil
	}
	i.Time, err = time.Parse(time.RFC3339, strings.ToUpper(text))
	if err != nil || i.Year() < 1970 {
		return fmt.Errorf("%.40q is not a time from 1970 on, with its zone", text)
	}
	return nil
}

// forever stands for "no end". It is near enough for a time.Duration to reach it.
var forever = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)

// duration is an ISO 8601 duration. Years and months follow the calendar.
type duration struct {
	negative      bool
	years, months int
	seconds       float64
}

// durationPattern allows fractions where the standard does not, since OpenLEADR writes them.
var durationPattern = regexp.MustCompile(strings.ReplaceAll(
	`^(-?)P(?:(\d+)Y)?(?:(\d+)M)?(?:#W)?(?:#D)?(?:T(?:#H)?(?:#M)?(?:#S)?)?$`, "#", `(\d+(?:\.\d+)?)`))

func (d *duration) UnmarshalJSON(raw []byte) error {
	const beyondForever = 1e4
	text := strings.Trim(string(raw), `"`)
	parts := durationPattern.FindStringSubmatch(text)
	if parts == nil || !strings.ContainsAny(text, "0123456789") {
		return fmt.Errorf("%.40q is not an ISO 8601 duration", text)
	}
	var n [7]float64
	for i := range n {
		n[i], _ = strconv.ParseFloat(parts[i+2], 64) // An absent part is 0.
	}
	*d = duration{
		negative: parts[1] == "-", years: int(min(n[0], beyondForever)), months: int(min(n[1], beyondForever)),
		seconds: ((n[2]*7+n[3])*24+n[4])*3600 + n[5]*60 + n[6],
	}
	return nil
}

// MarshalJSON writes a duration that has only seconds.
func (d duration) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, `"PT%sS"`, strconv.FormatFloat(d.seconds, 'f', -1, 64)), nil
}

func (d duration) isZero() bool { return d.years == 0 && d.months == 0 && d.seconds == 0 }

// after is the duration's size added to a time, and never later than forever.
func (d duration) after(from time.Time) time.Time {
	from = from.UTC().AddDate(d.years, d.months, 0)
	if d.seconds >= forever.Sub(from).Seconds() {
		return forever
	}
	return from.Add(time.Duration(math.Round(d.seconds*1e3)) * time.Millisecond)
}
