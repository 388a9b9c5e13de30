package judge

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
)

// CompleteFeed is the promise of docs/feed.md.
const CompleteFeed Promise = "a copy that applies the feed in order ends equal to an export"

// Copy is what a consumer of `quorate feed` keeps: a hash of each entity, by its group and its key.
type Copy struct {
	groups map[string]map[string][sha256.Size]byte
	// Lines counts what it has applied.
	Lines int
}

// Apply takes the feed's output. A last line without its end is ignored, since a killed command prints that again.
func (c *Copy) Apply(output []byte) error {
	if c.groups == nil {
		c.groups = map[string]map[string][sha256.Size]byte{}
	}
	for line := range bytes.Lines(output[:bytes.LastIndexByte(output, '\n')+1]) {
		var change struct {
			Group           string
			Reset           bool
			Entity, Deleted json.RawMessage
		}
		if err := json.Unmarshal(line, &change); err != nil {
			return fmt.Errorf("the feed has printed %.200q: %w", line, err)
		}
		if c.Lines++; change.Reset || c.groups[change.Group] == nil {
			c.groups[change.Group] = map[string][sha256.Size]byte{}
		}
		if change.Entity != nil {
			c.groups[change.Group][keyOf(change.Entity)] = sha256.Sum256(change.Entity)
		}
		delete(c.groups[change.Group], string(change.Deleted))
	}
	return nil
}

// Compare judges the copy by an export of the same state.
func (c *Copy) Compare(export []byte) *Violation {
	held := map[string][sha256.Size]byte{}
	for _, group := range c.groups {
		for key, hash := range group {
			held[key] = hash
		}
	}
	for line := range bytes.Lines(export) {
		key := keyOf(line)
		if hash, found := held[key]; hash != sha256.Sum256(bytes.TrimSpace(line)) {
			return &Violation{Promise: CompleteFeed, Why: fmt.Sprintf("The copy does not have %s as it was exported. It has that key: %t.", key, found)}
		}
		delete(held, key)
	}
	for key := range held {
		return &Violation{Promise: CompleteFeed, Why: fmt.Sprintf("The copy still has %s, which the export lacks.", key)}
	}
	return nil
}

// keyOf returns an entity's key as it is written. It is empty, and so matches nothing, if the entity is no JSON.
func keyOf(entity []byte) string {
	var parsed struct{ Key json.RawMessage }
	_ = json.Unmarshal(entity, &parsed)
	return string(parsed.Key)
}
