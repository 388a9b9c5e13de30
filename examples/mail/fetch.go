// IMAP's FETCH. go-imap takes the messages apart.

package main

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapserver"
)

// opaque stands in for the header of a message that is too intricate to take apart.
const opaque = "Content-Type: application/octet-stream\r\n"

func (s *imapSession) Fetch(w *imapserver.FetchWriter, set imap.NumSet, options *imap.FetchOptions) error {
	v, need, marksSeen := s.selected, nothing, false
	if options.BodyStructure != nil {
		need = everything
	} else if options.Envelope || len(options.BodySection) > 0 {
		need = headerOnly
	}
	for _, section := range options.BodySection {
		marksSeen = marksSeen || !section.Peek && !v.readOnly
		if section.Specifier != imap.PartSpecifierHeader || len(section.Part) > 0 {
			need = everything
		}
	}
	if _, byUID := set.(imap.UIDSet); byUID && set.Dynamic() || v.reachesBeyond(set) {
		if err := s.announce(); err != nil {
			return err
		}
	} else if options.Flags || marksSeen { // Nothing else about a message can be out of date.
		if err := s.refresh(); err != nil {
			return err
		}
	}
	entries := v.pick(set)
	marksSeen = marksSeen && slices.ContainsFunc(entries, unseen)
	if marksSeen {
		if err := s.flagEntries(filter(entries, unseen), adding(imap.FlagSeen)); err != nil {
			return err
		}
	}
	missing := len(entries)
	err := v.each(entries, need, func(e *entry, raw []byte) error {
		missing--
		return writeEntry(w.CreateMessage(e.number), e, raw, options)
	})
	if _, byNumber := set.(imap.SeqSet); err == nil && byNumber && missing > 0 {
		return refusal("EXPUNGEISSUED", "Another session has removed some of these messages") // RFC 2180, 4.1.2
	}
	// A program that downloads a folder sends a FETCH for each message. While mail keeps arriving,
	// a look after each would also have to number it, which takes a commit.
	s.skipLook = err == nil && missing == 0 && len(entries) > 0 && !set.Dynamic()
	return s.partway(marksSeen, err)
}

func writeEntry(w *imapserver.FetchResponseWriter, e *entry, raw []byte, options *imap.FetchOptions) (err error) {
	if options.UID {
		w.WriteUID(e.uid())
	}
	if options.Flags || e.flagged {
		w.WriteFlags(e.Flags)
		e.flagged = false
	}
	if options.InternalDate {
		w.WriteInternalDate(e.date())
	}
	if options.RFC822Size {
		w.WriteRFC822Size(int64(e.Size))
	}
	if options.Envelope {
		header, _ := split(raw)
		w.WriteEnvelope(imapserver.ExtractEnvelope(parseHeader(header)))
	}
	if options.BodyStructure != nil {
		w.WriteBodyStructure(structureOf(raw))
	}
	for _, section := range options.BodySection {
		content := extract(raw, section)
		literal := w.WriteBodySection(section, int64(len(content)))
		_, failed := literal.Write(content)
		err = cmp.Or(err, failed, literal.Close())
	}
	return cmp.Or(err, w.Close())
}

func structureOf(raw []byte) imap.BodyStructure {
	header, text := split(raw)
	if _, isWithinLimits := takeApart(raw); !isWithinLimits {
		header = []byte(opaque)
	}
	structure := imapserver.ExtractBodyStructure(join(header, text))
	fillEmptyMultiparts(structure)
	return structure
}

// extract does not parse a message that is wanted whole, so even a malformed one comes back as it was sent.
func extract(raw []byte, section *imap.FetchItemBodySection) []byte {
	if section.Specifier != imap.PartSpecifierNone || len(section.Part) > 0 {
		header, text := split(raw)
		if len(section.Part) > 0 {
			if _, isWithinLimits := takeApart(raw); !isWithinLimits {
				header = []byte(opaque)
			}
		}
		return imapserver.ExtractBodySection(join(header, text), section)
	}
	if part := section.Partial; part != nil {
		raw = raw[min(part.Offset, int64(len(raw))):]
		raw = raw[:min(part.Size, int64(len(raw)))]
	}
	return raw
}

// fillEmptyMultiparts gives an empty part to each multipart that has none, which IMAP cannot express.
func fillEmptyMultiparts(structure imap.BodyStructure) {
	switch part := structure.(type) {
	case *imap.BodyStructureSinglePart:
		if part.MessageRFC822 != nil {
			fillEmptyMultiparts(part.MessageRFC822.BodyStructure)
		}
	case *imap.BodyStructureMultiPart:
		if len(part.Children) == 0 {
			part.Children = append(part.Children, imapserver.ExtractBodyStructure(bytes.NewReader(nil)))
		}
		for _, child := range part.Children {
			fillEmptyMultiparts(child)
		}
	}
}
