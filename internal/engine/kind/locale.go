package kind

// A PostgreSQL shard that is given no locale has UnicodeLocale. Those of earlier releases have PlainLocale, which folds only the case of ASCII.
const UnicodeLocale, PlainLocale = "C.UTF-8", "C"

// OtherLocale begins a replica's objection to a declared locale that its data does not have.
const OtherLocale = "its locale is "

// HasLocale reports whether a database of the kind keeps for good the locale that it was made with.
func (k Kind) HasLocale() bool { return k.Name == postgres().Name }
