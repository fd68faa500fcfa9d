package entity

import (
	"unicode/utf16"
	"unicode/utf8"
)

// Azure's strings are sequences of UTF-16 code units, and sort as such: an emoji
// comes before U+FF21, where UTF-8 would put it after. So text is kept in CESU-8,
// which writes each code unit, surrogates included, the way UTF-8 writes a
// character. Below U+10000 the two encodings are the same.

const surrogateBytes = 3

// AppendText converts UTF-8 to stored text, and reports whether it was valid.
func AppendText(dst, source []byte) ([]byte, bool) {
	start := 0
	for i := 0; i < len(source); {
		if source[i] < utf8.RuneSelf {
			i++
			continue
		}
		r, size := utf8.DecodeRune(source[i:])
		switch size {
		case 1:
			return dst, false
		case utf8.UTFMax:
			dst, start = AppendRune(append(dst, source[start:i]...), r), i+size
		}
		i += size
	}
	return append(dst, source[start:]...), true
}

// AppendRune appends a character, or a lone surrogate, as stored text.
func AppendRune(dst []byte, r rune) []byte {
	switch {
	case utf16.IsSurrogate(r):
		return append(dst, 0xe0|byte(r>>12), 0x80|byte(r>>6)&0x3f, 0x80|byte(r)&0x3f)
	case utf16.RuneLen(r) == 2:
		high, low := utf16.EncodeRune(r)
		return AppendRune(AppendRune(dst, high), low)
	}
	return utf8.AppendRune(dst, r)
}

// DecodeRune returns the first character, or lone surrogate, of stored text.
func DecodeRune(text []byte) (r rune, size int) {
	first, ok := leadingSurrogate(text)
	if !ok {
		return utf8.DecodeRune(text)
	}
	second, _ := leadingSurrogate(text[surrogateBytes:])
	if pair := utf16.DecodeRune(first, second); pair != utf8.RuneError {
		return pair, 2 * surrogateBytes
	}
	return first, surrogateBytes
}

func hasLoneSurrogate(text []byte) bool {
	for len(text) > 0 {
		r, size := DecodeRune(text)
		if utf16.IsSurrogate(r) {
			return true
		}
		text = text[size:]
	}
	return false
}

func leadingSurrogate(text []byte) (rune, bool) {
	if len(text) < surrogateBytes || text[0] != 0xed || text[1] < 0xa0 {
		return 0, false
	}
	return 0xd000 | rune(text[1]&0x3f)<<6 | rune(text[2]&0x3f), true
}

// codeUnits is the length of stored text as Azure counts it.
func codeUnits(text []byte) (n int) {
	for _, c := range text {
		if utf8.RuneStart(c) {
			n++
		}
	}
	return n
}

// longerThan reports whether text has more than limit code units.
func longerThan(text []byte, limit int) bool { return len(text) > limit && codeUnits(text) > limit }
