package openadr

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// keptSent covers a new leader's backlog of one series, though reports go out of order or in parts.
const keptSent = 2 * maxBacklog

func digestOf(value any) string { return fmt.Sprintf("%.6x", sha256.Sum256(fmt.Append(nil, value))) }

func sentKeyOf(series seriesKey) string { return sentKey + digestOf(series) }

// sent lists the latest reports of r's series that any leader is known to have sent.
func (m memos) sent(r *owed) []string { return strings.Fields(m.get(sentKeyOf(r.series))) }

// wasSent reports whether any leader has sent a report. It compares places in the series, since an edit of the event may
// change the report's name. Older memos hold names. A report that ended with its event is owed again once it covers more.
func (m memos) wasSent(r *owed) bool {
	sent, untilMS := m.sent(r), int64(0)
	for _, note := range sent {
		if text, found := strings.CutPrefix(note, digestOf(r.place)+"@"); found {
			ms, _ := strconv.ParseInt(text, 10, 64) // noteSent wrote it.
			untilMS = max(untilMS, ms)
		}
	}
	return untilMS != 0 && r.until.UnixMilli() <= untilMS || slices.Contains(sent, digestOf(r.place)) || slices.Contains(sent, digestOf(r.ReportName))
}

func (m memos) noteSent(r *owed) {
	note := digestOf(r.place)
	if r.final {
		note += fmt.Sprint("@", r.until.UnixMilli())
	}
	sent := append(m.sent(r), note)
	m.set(sentKeyOf(r.series), strings.Join(sent[max(0, len(sent)-keptSent):], " "))
}

// renewSentAfter is the age at which the note on a live series is written again.
const renewSentAfter = time.Hour

// forgetSent drops the notes on series that nobody looks back to. That counts from a series' end, which may be long after its last report.
func (m memos) forgetSent(live map[seriesKey]progress, now time.Time) {
	kept := map[string]bool{}
	for series := range live {
		kept[sentKeyOf(series)] = true
	}
	for key, memo := range m.stored {
		_, changed := m.changed[key]
		switch age := now.Sub(memo.At); {
		case changed || !strings.HasPrefix(key, sentKey):
		case kept[key] && age > renewSentAfter:
			m.changed[key] = memo.Text
		case age > owedFor+renewSentAfter:
			m.set(key, "")
		}
	}
}
