package dashboard

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/units"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// forecast is the body of GET /v1/preview.
type forecast struct {
	planner.Preview
	// Reason is set if the cut exceeds the site's draw.
	Reason string `json:"reason,omitempty"`
}

func (c Config) forecast(cutKW float64) (*forecast, error) {
	preview, leading := c.Site.Preview(cutKW)
	if !leading {
		return nil, ledger.ErrNotLeader
	}
	return &forecast{preview, command.Excess(cutKW, preview.BaselineKW)}, nil
}

func (c Config) preview(r *http.Request) (int, any, error) {
	cutKW, err := number(r, "cut_kw", command.MaxKW)
	if err != nil {
		return 0, nil, err
	}
	reply, err := c.forecast(cutKW)
	return http.StatusOK, reply, err
}

// draft is what a form means. The page reads no quantity itself: it sends Request back as it is.
type draft struct {
	// Request is set if there are no Problems, which are by the form's field.
	Request  *command.Request  `json:"request,omitempty"`
	Problems map[string]string `json:"problems"`
	Preview  *forecast         `json:"preview,omitempty"`
	// LimitKW is a ceiling's size, as soon as that has been read.
	LimitKW *float64 `json:"limit_kw,omitempty"`
	// Parts stands in for Preview if the cut is for an area.
	Parts []command.Part `json:"parts,omitempty"`
	// Held has the ids of the parts that the area's sites hold already.
	Held []string `json:"held,omitempty"`
	// Warning is the one that it would be recorded with.
	Warning string `json:"warning,omitempty"`
	listing
}

func (c Config) draft(r *http.Request) (_ int, _ any, err error) {
	request, problems := readForm(r.URL.Query(), c.Ledger.Now())
	reply := draft{Problems: problems, listing: c.list(0)}
	if request.Replaces != "" {
		if named, err := c.Ledger.Command(request.Replaces); err != nil || !named.Open() {
			problems["replaces"] = "the command " + request.Replaces + " is no longer in force or scheduled"
		} else if named.Divided() != (request.Area != "") || named.Divided() && named.Area != request.Area {
			problems["replaces"] = "a command replaces only one for the same area, or for this site alone"
		} else if named.Feed != request.Feed {
			problems["replaces"] = "a command replaces only one on the same feed, or on the whole site"
		}
	}
	if request.Area != "" && problems["cut"] == "" {
		call := c.Server.PreviewCall(request)
		if reply.Parts, reply.Warning, reply.Held = call.Parts, call.Warning, call.Held; reply.Parts == nil {
			problems["area"] = "no site is known to be in that area"
		}
	}
	if request.Feed != "" && request.LimitKW != nil && problems["cut"] == "" {
		var refusal error
		if reply.Warning, refusal = c.Server.CheckFeed(request); refusal != nil {
			problems["feed"] = strings.TrimPrefix(refusal.Error(), command.ErrInvalid.Error()+": ")
		}
	}
	if len(problems) == 0 {
		reply.Request = &request
	}
	if problems["cut"] == "" && request.LimitKW != nil {
		reply.LimitKW = request.LimitKW
	}
	if request.Area == "" && request.Feed == "" && problems["cut"] == "" {
		reply.Preview, err = c.forecastFor(request)
		reply.Warning = c.Server.OutOfReach(request)
	}
	return http.StatusOK, reply, err
}

// forecastFor takes a ceiling for the cut that it asks now. That is 0 for one above the site's power.
func (c Config) forecastFor(request command.Request) (*forecast, error) {
	if request.CutKW != nil {
		return c.forecast(*request.CutKW)
	}
	uncut, err := c.forecast(0)
	if err != nil {
		return nil, err
	}
	return c.forecast(max(request.CutFromKW(uncut.BaselineKW), 0))
}

// readForm makes a command that runs alongside all others, since any other kind ends weaker ones unasked.
func readForm(form url.Values, now time.Time) (command.Request, map[string]string) {
	problems := map[string]string{}
	check := func(field string, errs ...error) {
		if err := cmp.Or(errs...); err != nil {
			problems[field] = err.Error()
		}
	}
	request := command.Request{
		ID:        now.UTC().Format("dashboard-20060102-150405-") + strings.ToLower(rand.Text()[:6]),
		Alongside: true, Area: form.Get("area"), Feed: form.Get("feed"), Replaces: form.Get("replaces"), Note: form.Get("note"),
	}
	kind, size := "cut", &request.CutKW
	if form.Has("ceiling") {
		kind, size = "ceiling", &request.LimitKW
	}
	kw, err := units.PowerKW(form.Get(kind))
	*size = &kw
	check("cut", unless(form.Get(kind) != "", "give the size of the "+kind+", such as 1.2MW or 800kW"), err,
		unless(kw >= command.LeastPositive, "a "+kind+" must be above zero, and at least 1 W"),
		unless(kw <= command.MaxKW, fmt.Sprintf("a %s can be at most %.0f MW", kind, command.MaxKW/1000)))
	check("feed", unless(request.Feed == "" || request.LimitKW != nil, "a feed takes a ceiling and not a cut"))
	check("area", unless(request.Area == "" || request.CutKW != nil, "a ceiling for an area needs the command line"))
	request.ForS, err = units.DurationS(form.Get("hold"))
	check("hold", unless(form.Get("hold") != "", "say how long to hold it, such as 2h or 30m"), err,
		unless(request.ForS >= command.LeastPositive, "a "+kind+" must be held for some time, such as 2h"),
		unless(request.ForS <= command.MaxForS, "a "+kind+" can be held for at most a year"))
	if form.Has("at") {
		request.StartAt, err = units.Instant(form.Get("at"))
		check("at", err, unless(request.StartAt.After(now),
			"that time has passed: the site's clock reads "+now.UTC().Format("2006-01-02 15:04:05 UTC")),
			unless(request.StartAt.Sub(now) <= command.MaxLead, "a "+kind+" can be scheduled at most a year ahead"))
	}
	check("note", unless(len(request.Note) <= command.MaxNoteBytes,
		fmt.Sprintf("the note is too long: it has %d bytes, and may have %d", len(request.Note), command.MaxNoteBytes)))
	return request, problems
}

func unless(holds bool, problem string) error {
	if holds {
		return nil
	}
	return errors.New(problem)
}
