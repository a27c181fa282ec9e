package schema

import "strings"

// SQLite lets most of its keywords stand as names, and takes one for a name wherever the keyword
// could not stand. This file makes the same choice from a word's neighbours, for namesake.go.

var (
	// neverNames can stand where a column could, and must be quoted to name one.
	neverNames = strings.Fields(`ALL CASE CAST CURRENT_DATE CURRENT_TIME CURRENT_TIMESTAMP DEFAULT DELETE DISTINCT EXISTS FROM
		IN INSERT NOT NULL ON ORDER RAISE SELECT UPDATE VALUES WHEN WHERE`)
	// beforeOperand are the keywords that an expression, a column or an alias follows.
	beforeOperand = strings.Fields(`ALL AND AS BETWEEN BY CASE DISTINCT ELSE ESCAPE FROM GLOB HAVING IS LIKE LIMIT MATCH
		OF OFFSET ON OR REGEXP RETURNING SELECT SET THEN WHEN WHERE`)
	// otherKeywords follow an operand or another keyword.
	otherKeywords = strings.Fields(`ABORT AFTER ASC BEFORE COLLATE CONFLICT CROSS CURRENT DESC DO EACH END EXCEPT EXCLUDE FAIL FILTER FIRST
		FOLLOWING FOR FULL GROUP GROUPS IGNORE INDEXED INNER INSTEAD INTERSECT INTO ISNULL JOIN LAST LEFT MATERIALIZED NATURAL NO NOTHING NOTNULL
		NULLS OTHERS OUTER OVER PARTITION PRECEDING RANGE RECURSIVE REPLACE RIGHT ROLLBACK ROW ROWS TIES UNBOUNDED UNION USING WINDOW WITH`)
)

// columnPlaces marks the tokens that may name a column. The last token must be the end of the text.
func columnPlaces(tokens []token) []bool {
	places := make([]bool, len(tokens))
	wantsOperand := false
	for i, t := range tokens[:len(tokens)-1] {
		if isKeyword(tokens, i, wantsOperand) {
			// NOT comes before an operand, and also between one and LIKE.
			wantsOperand = t.is(beforeOperand...) || t.is("NOT") && wantsOperand
			continue
		}
		isCollation := i > 0 && tokens[i-1].is("COLLATE")
		isQualified := i > 0 && tokens[i-1].is(".")
		places[i] = (isName(t) || isQualified && mayBeName(t)) && !isCollation && !tokens[i+1].is("(")
		isStar := t.is("*") && wantsOperand
		wantsOperand = t.kind == tokenSymbol && !t.is(")") && !isStar
	}
	return places
}

// isKeyword reports whether SQLite takes a token for a keyword, given whether an operand could begin there.
func isKeyword(tokens []token, i int, wantsOperand bool) bool {
	t, next := tokens[i], tokens[i+1]
	follows := func(back int, texts ...string) bool { return i >= back && tokens[i-back].is(texts...) }
	switch {
	case t.kind != tokenWord || follows(1, "."):
		return false
	case t.is(neverNames...):
		return true
	case !wantsOperand:
		return t.is(beforeOperand...) || t.is(otherKeywords...)
	case follows(2, "RAISE"), follows(2, "INSERT", "UPDATE") && follows(1, "OR"):
		return true // It says what to do about a conflict.
	case t.is("CONFLICT"):
		return follows(1, "ON") && next.is("(", "DO")
	case t.is("PARTITION"):
		return next.is("BY")
	case t.is("CURRENT"):
		return next.is("ROW")
	case t.is("UNBOUNDED"):
		return next.is("PRECEDING", "FOLLOWING")
	case t.is("ROWS", "RANGE", "GROUPS"):
		return follows(1, "(") && follows(2, "OVER", "AS")
	case t.is("WITH"):
		return follows(1, "(", "AS") && isName(next) && !next.is("FROM")
	}
	return false
}
