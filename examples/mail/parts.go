// Taking messages apart, whatever their senders have put in them.

package main

import (
	"bufio"
	"bytes"
	"io"
	"regexp"
	"strings"

	mime "github.com/emersion/go-message"
	_ "github.com/emersion/go-message/charset" // Decodes text that is not in UTF-8.
	"github.com/emersion/go-message/textproto"
)

// A message beyond these limits would take gigabytes to parse, so it is shown as one opaque part.
const (
	maxDepth       = 32
	maxParts       = 10_000
	maxFields      = 10_000             // Of one header. go-imap leaves fields out in quadratic time.
	maxHeaderBytes = 2 << 20            // Of all its parts together.
	maxPartBytes   = 6 * maxMessageSize // A byte counts once for each part that it is in.
)

var headerLine = regexp.MustCompile(`^[!-9;-~]*[ \t]*:`)

// split begins the text at the first line that is no part of a header. go-imap would show nothing of a message
// that has no empty line there. The line with which mbox begins a message belongs to neither.
func split(raw []byte) (header, text []byte) {
	if bytes.HasPrefix(raw, []byte("From ")) && !headerLine.Match(raw) {
		if _, rest, _ := bytes.Cut(raw, []byte("\n")); headerLine.Match(rest) {
			raw = rest
		}
	}
	end, fields := 0, 0
	for line := range bytes.Lines(raw) {
		continues := end > 0 && (line[0] == ' ' || line[0] == '\t')
		if !continues {
			fields++
		}
		if len(bytes.TrimRight(line, "\r\n")) == 0 {
			return raw[:end], raw[end+len(line):]
		} else if end+len(line) > maxHeaderBytes || fields > maxFields || !continues && !headerLine.Match(line) {
			break
		}
		end += len(line)
	}
	return raw[:end], raw[end:]
}

// join is a message that go-imap can parse.
func join(header, text []byte) io.Reader {
	gap := "\r\n"
	if len(header) > 0 && header[len(header)-1] != '\n' {
		gap += "\r\n"
	}
	return io.MultiReader(bytes.NewReader(header), strings.NewReader(gap), bytes.NewReader(text))
}

func parseHeader(header []byte) textproto.Header {
	fields, _ := textproto.ReadHeader(bufio.NewReader(join(header, nil))) // As far as it is well formed.
	return fields
}

// A part of a message. The body is left out if its own parts have all of it.
type part struct {
	header mime.Header
	body   []byte
}

// takeApart returns the message and all parts within it. Of one that is beyond the limits, it returns only the message.
func takeApart(raw []byte) (parts []part, isWithinLimits bool) {
	header, text := split(raw)
	whole, w := part{mime.Header{Header: parseHeader(header)}, text}, walk{headerBytes: len(header)}
	if !w.enter(whole, 0) {
		return []part{whole}, false
	}
	return w.parts, true
}

type walk struct {
	parts                  []part
	headerBytes, partBytes int
}

// enter goes wherever go-imap would, and gives up at a limit.
func (w *walk) enter(p part, depth int) bool {
	w.parts, w.partBytes = append(w.parts, p), w.partBytes+len(p.body)
	if depth > maxDepth || len(w.parts) > maxParts || w.headerBytes > maxHeaderBytes || w.partBytes > maxPartBytes {
		return false
	}
	own, source := len(w.parts)-1, &io.LimitedReader{R: bytes.NewReader(p.body), N: maxHeaderBytes}
	enterChild := func(header textproto.Header, body io.Reader) bool {
		if source.N == 0 || header.Len() > maxFields {
			return false
		}
		for fields := header.Fields(); fields.Next(); {
			w.headerBytes += len(fields.Key()) + len(fields.Value()) + 2
		}
		source.N = everything
		content, _ := io.ReadAll(body) // The last part may lack its boundary.
		source.N = maxHeaderBytes
		return w.enter(part{mime.Header{Header: header}, content}, depth+1)
	}
	switch kind, parameters, _ := p.header.ContentType(); {
	case kind == "message/rfc822" || kind == "message/global":
		body := bufio.NewReader(source)
		header, _ := textproto.ReadHeader(body)
		return enterChild(header, body)
	case strings.HasPrefix(kind+"/", "multipart/"):
		for children := textproto.NewMultipartReader(source, parameters["boundary"]); ; {
			child, err := children.NextPart()
			if err == io.EOF && len(w.parts) > own+1 {
				w.parts[own].body = nil
			}
			if err != nil {
				return source.N > 0
			}
			if kind == "multipart/digest" && !child.Header.Has("Content-Type") {
				child.Header.Set("Content-Type", "message/rfc822")
			}
			if !enterChild(child.Header, child) {
				return false
			}
		}
	}
	return true
}

// texts returns what a search looks at in a part's body: its text, and its bytes too if it cannot all be decoded.
func (p part) texts() [][]byte {
	kind, _, err := p.header.ContentType()
	if class, _, _ := strings.Cut(kind, "/"); err == nil && class != "text" && class != "message" && class != "multipart" {
		return nil
	}
	entity, _ := mime.New(p.header, bytes.NewReader(p.body)) // It leaves an unknown charset or encoding as it is.
	text, err := io.ReadAll(entity.Body)
	if err != nil {
		return [][]byte{text, p.body}
	}
	return [][]byte{text}
}
