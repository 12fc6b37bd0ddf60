//! Lengths of time as people write them.

use std::time::Duration;

use humantime::DurationError;

/// Reads a time such as `90s` or `1h 30m`.
///
/// `humantime` panics if its terms add up to exactly 2^64 seconds, so it is given one at a time.
pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    let (mut sum, mut rest) = (Duration::ZERO, text.trim_end());
    loop {
        let unit = rest.trim_start_matches(|it: char| !it.is_alphabetic());
        let after = unit.trim_start_matches(char::is_alphabetic);
        let term = humantime::parse_duration(&rest[..rest.len() - after.len()])?;
        sum = sum.checked_add(term).ok_or(DurationError::NumberOverflow)?;
        if after.is_empty() {
            return Ok(sum);
        }
        rest = after;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_sum_of_exactly_too_much_is_an_error() {
        for (before, after) in [("", "s1000ms"), ("", ".5s 500ms"), ("500ms ", ".5s")] {
            let text = format!("{before}{}{after}", u64::MAX);
            assert_eq!(parse_duration(&text), Err(DurationError::NumberOverflow), "{text}");
        }
    }

    proptest! {
        #[test]
        fn other_times_read_as_humantime_reads_them(
            text in r"0|( ?[0-9]{1,4}(\.[0-9])? ?(ns|µs|ms|s|m|h|days|M|y|x)){0,4} ?"
        ) {
            prop_assert_eq!(parse_duration(&text).ok(), humantime::parse_duration(&text).ok());
        }
    }
}
