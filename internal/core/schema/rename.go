package schema

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Only SQLite knows which words of a view or a trigger name a table or a column. So the author of a RENAME asks it,
// and lists their places in an IN clause. The view keeps its id, and concurrent renames each change their own words.

// A dependent is a view or a trigger, as far as it is text.
type dependent interface {
	id() [16]byte
	texts() []string
	setTexts([]string)
	// targetIn is the name of a trigger's table or view, or "".
	targetIn(*Catalog) string
	referentsIn(*Catalog) []referent
	provenanceOf() *provenance
}

func (v *View) texts() []string                   { return []string{v.Rest} }
func (v *View) setTexts(texts []string)           { v.Rest = texts[0] }
func (v *View) targetIn(*Catalog) string          { return "" }
func (v *View) referentsIn(c *Catalog) []referent { return c.viewReferents(v) }
func (v *View) id() [16]byte                      { return v.ID }

func (t *Trigger) texts() []string                   { return append([]string{t.Event, t.When}, t.Body...) }
func (t *Trigger) setTexts(texts []string)           { t.Event, t.When, t.Body = texts[0], texts[1], texts[2:] }
func (t *Trigger) targetIn(c *Catalog) string        { return c.Target(t) }
func (t *Trigger) referentsIn(c *Catalog) []referent { return c.triggerReferents(t) }
func (t *Trigger) id() [16]byte                      { return t.ID }

func (p *provenance) provenanceOf() *provenance { return p }

// dependent finds a view or a trigger by its id, or returns nil.
func (c *Catalog) dependent(id [16]byte) dependent {
	if view := find(c.Views, func(v *View) bool { return v.ID == id }); view != nil {
		return view
	}
	if trigger := find(c.Triggers, func(t *Trigger) bool { return t.ID == id }); trigger != nil {
		return trigger
	}
	return nil
}

// renameInTexts ends a RENAME, and reads its IN clause, if it has one. IsBare says that the new name needs no quotes.
func (c *compiler) renameInTexts(renamed referent, isBare bool) {
	if !c.accept("IN") {
		return
	}
	c.each(func() {
		id := c.lookUpDependent()
		places := namePlaces{at: map[int]bool{}, isBare: isBare}
		c.list(func() {
			place, err := strconv.ParseUint(c.peek().text, 10, 31)
			if err != nil || c.peek().kind != tokenNumber {
				c.unexpected("write the number of a token here")
			}
			c.take()
			places.at[int(place)] = true
		})
		c.renameIn(id, renamed, places)
	})
}

func (c *compiler) lookUpDependent() [16]byte {
	kind := c.acceptAny("VIEW", "TRIGGER")
	if kind == "" {
		c.unexpected("write VIEW or TRIGGER here")
	}
	name := c.name(fold(kind))
	if view := c.catalog.View(name.text); view != nil && kind == "VIEW" {
		return view.ID
	}
	if trigger := c.catalog.Trigger(name.text); trigger != nil && kind == "TRIGGER" {
		return trigger.ID
	}
	refuse(name.at, "check the spelling", "no such %s: %.80s", fold(kind), name.text)
	return [16]byte{}
}

// renameIn puts the new name of something in those places of a view or a trigger.
func (c *compiler) renameIn(id [16]byte, renamed referent, places namePlaces) {
	own := c.catalog.dependent(id)
	before := own.texts()
	after := places.fill(before, c.catalog.nameOf(renamed))
	own.setTexts(after)
	referents := own.referentsIn(c.catalog)
	own.setTexts(before)
	c.referents[id] = append(c.referents[id], renamed)
	c.edit(func(c *Catalog) {
		d, name := c.dependent(id), c.nameOf(renamed)
		if d == nil || name == "" {
			return
		}
		p := d.provenanceOf()
		p.renamed = append(p.renamed, referent{name, renamed.object, renamed.column})
		switch {
		case slices.EqualFunc(d.texts(), before, differOnlyInNames):
			d.setTexts(places.fill(d.texts(), name))
		default: // A respelling has moved the places, so it is done afresh.
			d.setTexts(slices.Clone(after))
			c.respelling(referents).applyTo(d)
		}
	})
}

// namePlaces are the tokens that a RENAME replaces in a series of texts.
type namePlaces struct {
	at     map[int]bool // The tokens are numbered from 0 throughout.
	isBare bool         // As in SQLite, a bare word is replaced with a bare word.
}

func (p namePlaces) fill(texts []string, name string) (replaced []string) {
	place := 0
	for _, text := range texts {
		var b strings.Builder
		copied := 0
		for _, t := range tokensOf(text) {
			if p.at[place] && mayBeName(t) {
				b.WriteString(text[copied:t.at] + p.spell(text, t, name))
				copied = t.end
			}
			place++
		}
		replaced = append(replaced, b.String()+text[copied:])
	}
	return replaced
}

// spell gives the text that replaces a token. It does not run into a neighbour.
func (p namePlaces) spell(text string, t token, name string) string {
	if p.isBare && t.kind == tokenWord && byteAt(text, t.end) != '\'' {
		return name
	}
	quoted := quote(name, `"`)
	if t.at > 0 && (text[t.at-1] == '"' || t.kind != tokenWord && isWordByte(text[t.at-1])) {
		quoted = " " + quoted
	}
	if next := byteAt(text, t.end); next == '"' || next == '[' || next == '`' || next == '\'' || isWordByte(next) {
		quoted += " "
	}
	return quoted
}

// tokensOf is tokenize without the end of the text.
func tokensOf(text string) []token {
	tokens := tokenize(text)
	return tokens[:len(tokens)-1]
}

// mayBeName allows for the strings that SQLite takes for names.
func mayBeName(t token) bool { return isName(t) || t.kind == tokenString }

func differOnlyInNames(a, b string) bool {
	return slices.EqualFunc(tokenize(a), tokenize(b), func(x, y token) bool { return x.text == y.text || mayBeName(x) && mayBeName(y) })
}

// RenameClause gives the IN clause for a RENAME, or "" if it needs none. Rewritten
// gives the CREATE of a "VIEW" or a "TRIGGER" once SQLite has carried the RENAME out, or "" if SQLite lacks it.
func (c *Catalog) RenameClause(rewritten func(kind, name string) string) (clause string, err error) {
	defer catch("", &err)
	var items []string
	compare := func(kind, name string, d dependent) {
		if sql := rewritten(kind, name); sql != "" {
			if places := changedPlaces(name, d.texts(), textsOfDefinition(sql)); len(places) > 0 {
				items = append(items, fmt.Sprintf("%s %s (%s)", kind, speller{}.name(name), strings.Join(places, ", ")))
			}
		}
	}
	for _, v := range c.Views {
		compare("VIEW", v.Name, v)
	}
	for _, t := range c.Triggers {
		compare("TRIGGER", t.Name, t)
	}
	if len(items) == 0 {
		return "", nil
	}
	return "\nIN " + strings.Join(items, ", "), nil
}

func textsOfDefinition(sql string) []string {
	p := parser{text: sql, tokens: tokenize(sql)}
	if p.accept("CREATE VIEW") {
		return []string{p.view(p.name("view")).rest}
	}
	p.expect("CREATE TRIGGER")
	d := p.trigger(p.name("trigger"))
	return d.texts()
}

func changedPlaces(name string, before, after []string) (places []string) {
	was, now := tokensOf(strings.Join(before, "\n")), tokensOf(strings.Join(after, "\n"))
	if len(was) != len(now) {
		refuse(0, "drop it, and create it again afterwards", "the new name cannot be put into %s", name)
	}
	for i := range was {
		if was[i].text != now[i].text {
			places = append(places, strconv.Itoa(i))
		}
	}
	return places
}
