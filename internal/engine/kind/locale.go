package kind

// UnicodeLocale is that of a PostgreSQL shard which is given none.
const UnicodeLocale = "C.UTF-8"

// PlainLocale was the default of earlier releases. It folds only the case of ASCII.
const PlainLocale = "C"

// OtherLocale begins a replica's objection to a declared locale that its data does not have.
const OtherLocale = "its locale is "

// HasLocale reports whether a database of the kind keeps for good the locale that it was made with.
func (k Kind) HasLocale() bool { return k.Name == postgres().Name }
