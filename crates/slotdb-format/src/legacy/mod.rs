//! Conversions of what only earlier releases stored.

pub mod clock;
