// IMAP's SEARCH. There is no index of words, so a search for text reads the folder's mail.

package main

import (
	"bytes"
	"io"
	"slices"
	"strings"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapserver"
	"github.com/emersion/go-imap/v2/imapserver/imapmemserver"
)

func (s *imapSession) Search(kind imapserver.NumKind, criteria *imap.SearchCriteria, _ *imap.SearchOptions) (*imap.SearchData, error) {
	v := s.selected
	if err := s.announce(); err != nil {
		return nil, err
	}
	var numbers imap.SeqSet
	var uids imap.UIDSet
	candidates := filter(v.entries[:v.told], func(e *entry) bool { return !e.gone && v.matchesNumbers(e, criteria) })
	err := v.each(candidates, needOf(*criteria), func(e *entry, raw []byte) error {
		if v.matches(e, raw, *criteria) {
			numbers.AddNum(e.number)
			uids.AddNum(e.uid())
		}
		return nil
	})
	if kind == imapserver.NumKindUID {
		return &imap.SearchData{All: uids}, err
	}
	return &imap.SearchData{All: numbers}, err
}

func needOf(c imap.SearchCriteria) (need int) {
	if len(c.Text)+len(c.Body) > 0 {
		need = everything
	} else if len(c.Header) > 0 || !c.SentSince.IsZero() || !c.SentBefore.IsZero() {
		need = headerOnly
	}
	for _, not := range c.Not {
		need = max(need, needOf(not))
	}
	for _, or := range c.Or {
		need = max(need, needOf(or[0]), needOf(or[1]))
	}
	return need
}

func (v *view) matches(e *entry, raw []byte, c imap.SearchCriteria) bool {
	holds := func(c imap.SearchCriteria) bool { return v.matches(e, raw, c) }
	neither := func(or [2]imap.SearchCriteria) bool { return !holds(or[0]) && !holds(or[1]) }
	return v.matchesNumbers(e, &c) && matchesContent(e, raw, c) && matchesText(raw, c) &&
		!slices.ContainsFunc(c.Not, holds) && !slices.ContainsFunc(c.Or, neither)
}

func (v *view) matchesNumbers(e *entry, c *imap.SearchCriteria) bool {
	return int64(e.Size) > c.Larger && (c.Smaller == 0 || int64(e.Size) < c.Smaller) &&
		!slices.ContainsFunc(c.SeqNum, func(set imap.SeqSet) bool { return !v.contains(set, e) }) &&
		!slices.ContainsFunc(c.UID, func(set imap.UIDSet) bool { return !v.contains(set, e) })
}

// matchesContent leaves flags, dates and headers to go-imap. That offers its matching
// only as part of a server in memory, so it gets a folder with this one message. No step can fail.
func matchesContent(e *entry, raw []byte, c imap.SearchCriteria) bool {
	c.SeqNum, c.UID, c.Larger, c.Smaller, c.Not, c.Or = nil, nil, 0, 0, nil, nil
	c.Text, c.Body = nil, nil
	header, _ := split(raw)
	header, _ = io.ReadAll(join(header, nil))
	scratch := imapmemserver.NewUserSession(imapmemserver.NewUser("", ""))
	scratch.Create(inbox, nil)
	scratch.Append(inbox, bytes.NewReader(header), &imap.AppendOptions{Flags: e.Flags, Time: e.date()})
	scratch.Select(inbox, nil)
	found, _ := scratch.Search(imapserver.NumKindSeq, &c, &imap.SearchOptions{})
	return found.Count > 0
}

// matchesText goes through every part, where go-imap would stop at the first that it cannot decode.
func matchesText(raw []byte, c imap.SearchCriteria) bool {
	if len(c.Text)+len(c.Body) == 0 {
		return true
	}
	anywhere, inBody := slices.Clone(c.Text), slices.Clone(c.Body)
	strikeOut := func(text []byte, lists ...*[]string) {
		text = bytes.ToLower(text)
		for _, list := range lists {
			*list = slices.DeleteFunc(*list, func(word string) bool { return bytes.Contains(text, []byte(strings.ToLower(word))) })
		}
	}
	strikeOut(nil, &anywhere, &inBody)
	parts, _ := takeApart(raw)
	for _, p := range parts {
		for fields := p.header.Fields(); fields.Next(); {
			value, _ := fields.Text()
			strikeOut([]byte(fields.Key()+": "+value), &anywhere)
		}
		for _, text := range p.texts() {
			strikeOut(text, &anywhere, &inBody)
		}
	}
	return len(anywhere)+len(inBody) == 0
}
