package screen

import (
	"slices"
	"strings"

	"cellmend/internal/mysql/syntax"
)

// In these lists, a name that ends in * stands for all that begin so.
const (
	// steadyFunctions read only their arguments, what the binlog has of the session, and the variables of allSettings.
	steadyFunctions = `abs acos asin atan atan2 ceil ceiling conv cos cot crc32 degrees exp floor ln log log10 log2 mod pi pow power radians
		round sign sin sqrt tan truncate bit_count greatest least interval coalesce if ifnull isnull nullif cast convert
		ascii bin bit_length char char_length character_length charset coercibility collation concat concat_ws elt export_set field
		find_in_set format format_bytes format_pico_time from_base64 hex insert instr lcase left length locate lower lpad ltrim make_set mid
		oct octet_length ord position quote regexp_* repeat replace reverse right rpad rtrim soundex space strcmp substr substring
		substring_index to_base64 trim ucase unhex upper weight_string extractvalue updatexml
		adddate addtime convert_tz curdate current_date current_time current_timestamp curtime date date_add date_format date_sub datediff
		day dayname dayofmonth dayofweek dayofyear extract from_days from_unixtime get_format hour last_day localtime localtimestamp
		makedate maketime microsecond minute month monthname now period_add period_diff quarter sec_to_time second str_to_date subdate
		subtime time time_format time_to_sec timediff timestamp timestampadd timestampdiff to_days to_seconds unix_timestamp utc_date
		utc_time utc_timestamp week weekday weekofyear year yearweek
		aes_decrypt aes_encrypt compress md5 sha sha1 sha2 uncompress uncompressed_length bin_to_uuid is_uuid uuid_to_bin
		inet_aton inet_ntoa inet6_aton inet6_ntoa is_ipv4 is_ipv4_compat is_ipv4_mapped is_ipv6 database schema json_*
		st_* mbr* point linestring polygon multipoint multilinestring multipolygon geomcollection geometrycollection
		string_to_vector to_vector vector_to_string from_vector vector_dim`
	// serversConcern are refused by the server itself, with error 1674, wherever they would fill a column.
	serversConcern = "uuid uuid_short rand random_bytes sysdate user current_user session_user system_user"
	// operators may come before a bracket, and are no calls.
	operators = `and or xor not in between like rlike regexp escape div case when then else of row binary from for both leading trailing
		default decimal dec float datetime nchar character`
)

// listed reports whether a name in lower case is in a list.
func listed(name, list string) bool {
	for known := range strings.FieldsSeq(list) {
		if beginning, open := strings.CutSuffix(known, "*"); name == known || open && strings.HasPrefix(name, beginning) {
			return true
		}
	}
	return false
}

// unsteadyFunction returns one that an expression calls and that may give another value on another server, or "".
func unsteadyFunction(expression syntax.Phrase) string {
	hostsZone := slices.ContainsFunc(expression, func(t syntax.Token) bool { return strings.EqualFold(strings.Trim(t.Text, `'"`), hostZone) })
	for i, token := range expression {
		if !token.IsName() || !expression.At(i+1).Is("(") {
			continue
		}
		if name := token.Lower(); !listed(name, steadyFunctions+" "+serversConcern+" "+operators) || name == "convert_tz" && hostsZone {
			return strings.ToUpper(name)
		}
	}
	return ""
}
