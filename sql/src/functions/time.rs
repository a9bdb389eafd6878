//! Dates, times and intervals. The session's time zone is UTC.

use chrono::{Datelike, Months, NaiveDate, NaiveDateTime, NaiveTime, Offset, TimeDelta, TimeZone, Timelike};
use chrono_tz::Tz;
use datafusion::arrow::datatypes::IntervalMonthDayNano as Interval;

use super::numeric::Numeric;
use super::{fail, refuse};
use crate::error::Result;

const SECOND: i64 = 1_000_000_000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;
/// Earlier rules differ between builds of the time zone database, and `chrono-tz` has no later ones.
const ZONE_YEARS: std::ops::RangeInclusive<i32> = 1980..=2098;

pub fn check_range<T: Datelike>(time: Option<T>) -> Result<T> {
    let time = time.filter(|time| (1..=9999).contains(&time.year()));
    time.map_or_else(|| fail("the date is invalid, or outside the years 1 to 9999"), Ok)
}

/// The date as written, the local time and its offset from UTC.
pub fn parse_time(text: &str) -> Result<(NaiveDate, NaiveDateTime, TimeDelta)> {
    let message = || format!("'{text:.60}' is not a time such as 2027-01-07 or 2027-01-07T13:00:00Z");
    scan_time(text.trim_ascii()).map_or_else(|| fail(message()), Ok)
}

/// Removes `prefix` and `digit_count` digits from the start of `text`, if it has both.
fn take_number(text: &mut &str, prefix: &str, digit_count: usize) -> Option<u32> {
    let (digits, rest) = text.strip_prefix(prefix)?.split_at_checked(digit_count)?;
    let number = digits.parse().ok().filter(|_| !digits.starts_with('+'))?;
    *text = rest;
    Some(number)
}

/// Removes a time of day and its separator from the start of `text`.
fn take_time(text: &mut &str, date: NaiveDate) -> Option<NaiveDateTime> {
    let (hour, minute) = (take_number(text, "T", 2).or_else(|| take_number(text, " ", 2))?, take_number(text, ":", 2)?);
    let second = take_number(text, ":", 2);
    let mut time = date.and_hms_opt(hour, minute, second.unwrap_or(0))?;
    if second.is_some() && text.starts_with('.') {
        let (fraction, rest) = text.split_at(1 + text[1..].bytes().take(9).take_while(u8::is_ascii_digit).count());
        time += TimeDelta::microseconds((fraction.parse::<f64>().ok()? * 1e6).round_ties_even() as i64);
        *text = rest;
    }
    Some(time)
}

fn scan_time(mut text: &str) -> Option<(NaiveDate, NaiveDateTime, TimeDelta)> {
    let text = &mut text;
    let year = take_number(text, "", 4).filter(|year| *year > 0)?;
    let date = NaiveDate::from_ymd_opt(year as i32, take_number(text, "-", 2)?, take_number(text, "-", 2)?)?;
    // JDBC's setDate sends a date with an offset.
    let has_time = !(text.is_empty() || text.starts_with(" +") || text.starts_with(" -"));
    let time = if has_time { take_time(text, date)? } else { date.into() };
    *text = text.strip_prefix(' ').unwrap_or(text);
    if matches!(*text, "" | "Z" | "UTC") {
        return Some((date, time, TimeDelta::zero()));
    }
    let is_negative = text.starts_with('-');
    let hours = take_number(text, if is_negative { "-" } else { "+" }, 2)?;
    let minutes = take_number(text, ":", 2).or_else(|| take_number(text, "", 2)).unwrap_or(0);
    let offset = TimeDelta::minutes((hours * 60 + minutes).into());
    (text.is_empty() && hours < 16 && minutes < 60).then_some((date, time, if is_negative { -offset } else { offset }))
}

pub fn format_time(time: NaiveDateTime) -> String {
    time.format("%Y-%m-%d %H:%M:%S").to_string() + &format_fraction(time.nanosecond().into())
}

fn format_fraction(nanoseconds: u64) -> String {
    format!(".{nanoseconds:09}").trim_end_matches('0').trim_end_matches('.').to_owned()
}

pub fn format_with_pattern(time: NaiveDateTime, mut pattern: &str) -> Result<String> {
    const FIELDS: [(&str, &str); 9] = [
        ("YYYY", "%Y"),
        ("IYYY", "%G"),
        ("HH24", "%H"),
        ("Mon", "%b"),
        ("MM", "%m"),
        ("DD", "%d"),
        ("IW", "%V"),
        ("MI", "%M"),
        ("SS", "%S"),
    ];
    let is_separator = |character| " -/:.,".contains(character);
    let mut text = String::new();
    while !pattern.is_empty() {
        let length = pattern.find(is_separator).unwrap_or(pattern.len());
        match FIELDS.iter().find(|(field, _)| *field == &pattern[..length]) {
            Some((_, format)) => text += &time.format(format).to_string(),
            None if length == 0 => text += &pattern[..1],
            None => {
                let fields = FIELDS.map(|(field, _)| field).join(", ");
                return refuse(format!("to_char supports only {fields}, separated by spaces or any of -/:.,"));
            }
        }
        pattern = &pattern[length.max(1)..];
    }
    Ok(text)
}

pub fn truncate_time(unit: &str, time: NaiveDateTime) -> Result<NaiveDateTime> {
    let date = time.date();
    let (first_month, midnight) = (|month| NaiveDate::from_ymd_opt(date.year(), month, 1), NaiveTime::MIN);
    check_range(match &unit.to_ascii_lowercase()[..] {
        "year" => first_month(1).map(|date| date.and_time(midnight)),
        "quarter" => first_month(date.month0() / 3 * 3 + 1).map(|date| date.and_time(midnight)),
        "month" => first_month(date.month()).map(|date| date.and_time(midnight)),
        "week" => Some(date.week(chrono::Weekday::Mon).first_day().and_time(midnight)),
        "day" => Some(date.and_time(midnight)),
        "hour" => date.and_hms_opt(time.hour(), 0, 0),
        "minute" => date.and_hms_opt(time.hour(), time.minute(), 0),
        "second" => time.with_nanosecond(0),
        _ => return refuse("date_trunc supports only year, quarter, month, week, day, hour, minute and second"),
    })
}

pub fn extract_from_date(field: &str, date: NaiveDate) -> Result<Numeric> {
    Ok(Numeric::from(match &field.to_ascii_lowercase()[..] {
        "epoch" => date.and_time(NaiveTime::MIN).and_utc().timestamp(),
        "year" => date.year().into(),
        "isoyear" => date.iso_week().year().into(),
        "quarter" => (date.month0() / 3 + 1).into(),
        "month" => date.month().into(),
        "week" => date.iso_week().week().into(),
        "day" => date.day().into(),
        "doy" => date.ordinal().into(),
        "dow" => date.weekday().num_days_from_sunday().into(),
        "isodow" => date.weekday().number_from_monday().into(),
        _ => {
            return refuse(
                "extract supports only epoch, year, isoyear, quarter, month, week, day, doy, dow and isodow, and \
                 hour, minute and second of a timestamp",
            );
        }
    }))
}

pub fn extract_from_time(field: &str, time: NaiveDateTime) -> Result<Numeric> {
    Ok(match &field.to_ascii_lowercase()[..] {
        "epoch" => Numeric::new(time.and_utc().timestamp_micros().into(), 6),
        "hour" => i64::from(time.hour()).into(),
        "minute" => i64::from(time.minute()).into(),
        "second" => Numeric::new((time.second() * 1_000_000 + time.nanosecond() / 1000).into(), 6),
        _ => extract_from_date(field, time.date())?,
    })
}

pub fn extract_from_interval(field: &str, interval: Interval) -> Result<Numeric> {
    let (years, nanoseconds) = (i64::from(interval.months / 12), interval.nanoseconds);
    Ok(match &field.to_ascii_lowercase()[..] {
        // A year has 365.25 days, which is 5.25 more than 12 months of 30 days.
        "epoch" => Numeric::new((measure_interval(interval) + i128::from(years) * i128::from(DAY / 4 * 21)) / 1000, 6),
        "year" => years.into(),
        "month" => i64::from(interval.months % 12).into(),
        "day" => i64::from(interval.days).into(),
        "hour" => (nanoseconds / HOUR).into(),
        "minute" => (nanoseconds % HOUR / MINUTE).into(),
        "second" => Numeric::new((nanoseconds % MINUTE / 1000).into(), 6),
        _ => return refuse("extract supports only epoch, year, month, day, hour, minute and second of an interval"),
    })
}

/// The nanoseconds by which PostgreSQL compares intervals.
pub fn measure_interval(interval: Interval) -> i128 {
    (i128::from(interval.months) * 30 + i128::from(interval.days)) * i128::from(DAY) + i128::from(interval.nanoseconds)
}

fn find_zone(name: &str, time: NaiveDateTime) -> Result<Tz> {
    match name.parse() {
        Ok(Tz::UTC) => Ok(Tz::UTC),
        // An abbreviation such as CET has no daylight saving time in PostgreSQL.
        Ok(zone) if name.contains('/') && ZONE_YEARS.contains(&time.year()) => Ok(zone),
        _ => refuse(format!("AT TIME ZONE supports 'UTC', and names such as 'Asia/Tokyo' in the years {ZONE_YEARS:?}")),
    }
}

pub fn convert_to_local(time: NaiveDateTime, zone: &str) -> Result<NaiveDateTime> {
    Ok(find_zone(zone, time)?.from_utc_datetime(&time).naive_local())
}

/// A local time that is repeated or skipped gets the later of its two instants.
pub fn convert_from_local(time: NaiveDateTime, zone: &str) -> Result<NaiveDateTime> {
    let zone = find_zone(zone, time)?;
    let earlier_offset = || zone.offset_from_utc_datetime(&(time - TimeDelta::days(1)));
    Ok(time - zone.offset_from_local_datetime(&time).latest().unwrap_or_else(earlier_offset).fix())
}

pub fn convert_epoch(seconds: f64) -> Result<NaiveDateTime> {
    // PostgreSQL rounds relative to its own epoch.
    const EPOCH_2000: i64 = 946_684_800;
    let microseconds = ((seconds - EPOCH_2000 as f64) * 1e6).round_ties_even() as i64;
    let time = microseconds.checked_add(EPOCH_2000 * 1_000_000).and_then(chrono::DateTime::from_timestamp_micros);
    check_range(time.map(|time| time.naive_utc()))
}

pub fn add_days(date: NaiveDate, day_count: i64) -> Result<NaiveDate> {
    check_range(date.checked_add_signed(TimeDelta::days(day_count)))
}

pub fn add_interval(time: NaiveDateTime, interval: Interval) -> Result<NaiveDateTime> {
    let months = Months::new(interval.months.unsigned_abs());
    let time = if interval.months < 0 { time.checked_sub_months(months) } else { time.checked_add_months(months) };
    let time = check_range(check_range(time)?.checked_add_signed(TimeDelta::days(interval.days.into())))?;
    check_range(time.checked_add_signed(TimeDelta::nanoseconds(interval.nanoseconds)))
}

pub fn subtract_times(end: NaiveDateTime, start: NaiveDateTime) -> Interval {
    let day_count = (end - start).num_days();
    let remainder = end - start - TimeDelta::days(day_count);
    Interval::new(0, day_count as i32, remainder.num_nanoseconds().expect("it is less than a day"))
}

pub fn check_interval(interval: Option<Interval>) -> Result<Interval> {
    interval.map_or_else(|| fail("interval overflow: the months, days or hours are out of range"), Ok)
}

pub fn multiply_interval(interval: Interval, factor: f64) -> Result<Interval> {
    // PostgreSQL multiplies the microseconds as floats, which is exact up to this.
    const MAX_EXACT_FLOAT: f64 = (1u64 << 53) as f64;
    if f64::from(factor as i32) != factor || ((interval.nanoseconds / 1000) as f64 * factor).abs() > MAX_EXACT_FLOAT {
        return refuse("an interval can be multiplied only by a 32-bit integer; use a smaller unit, as in '1 second'");
    }
    check_interval(interval.checked_mul(Interval::new(factor as i32, factor as i32, factor as i64)))
}

pub fn parse_interval(text: &str) -> Result<Interval> {
    let parse = || {
        let lowercase_text = text.to_ascii_lowercase();
        let (mut words, mut units, mut total) = (lowercase_text.split_ascii_whitespace(), Vec::new(), Interval::ZERO);
        while let Some(count) = words.next() {
            let count: i32 = count.parse().ok()?;
            let unit = words.next()?;
            let unit = match unit.strip_suffix('s').unwrap_or(unit) {
                "year" => Interval::new(12, 0, 0),
                "month" | "mon" => Interval::new(1, 0, 0),
                "week" => Interval::new(0, 7, 0),
                "day" => Interval::new(0, 1, 0),
                "hour" => Interval::new(0, 0, HOUR),
                "minute" | "min" => Interval::new(0, 0, MINUTE),
                "second" | "sec" => Interval::new(0, 0, SECOND),
                "millisecond" => Interval::new(0, 0, SECOND / 1000),
                _ => return None,
            };
            total = total.checked_add(unit.checked_mul(Interval::new(count, count, count.into()))?)?;
            (!units.contains(&unit)).then(|| units.push(unit))?;
        }
        (!units.is_empty()).then_some(total)
    };
    parse()
        .map_or_else(|| refuse(format!("write the interval '{text:.60}' with whole units, as in '1 day 12 hours'")), Ok)
}

pub fn format_interval(Interval { months, days, nanoseconds }: Interval) -> String {
    let (mut parts, mut follows_negative) = (Vec::new(), false);
    for (count, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")] {
        if count != 0 {
            let sign = if follows_negative && count > 0 { "+" } else { "" };
            parts.push(format!("{sign}{count} {unit}{}", if count == 1 { "" } else { "s" }));
            follows_negative = count < 0;
        }
    }
    if nanoseconds != 0 || parts.is_empty() {
        let sign = match (nanoseconds < 0, follows_negative) {
            (true, _) => "-",
            (false, true) => "+",
            (false, false) => "",
        };
        let (seconds, fraction) =
            ((nanoseconds / SECOND).abs(), format_fraction((nanoseconds % SECOND).unsigned_abs()));
        parts.push(format!("{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60));
    }
    parts.join(" ")
}
