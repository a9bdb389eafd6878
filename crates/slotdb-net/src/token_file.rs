//! The format of a token file.

/// The words of each line, up to its comment.
pub fn split_token_lines(text: &str) -> impl Iterator<Item = impl Iterator<Item = &str>> {
    let lines = text.trim_start_matches('\u{feff}').lines();
    lines.map(|line| line.split_whitespace().take_while(|word| !word.starts_with('#')))
}

/// Parses the `text` of a token file, for nodes and clients. A line holds at most one token, and a
/// word that starts with `#` begins a comment.
pub fn parse_tokens(text: &str) -> Result<Vec<String>, String> {
    let mut tokens = Vec::new();
    for (line_number, mut words) in (1..).zip(split_token_lines(text)) {
        tokens.extend(words.next().map(str::to_owned));
        if words.next().is_some() {
            return Err(format!(
                "line {line_number} has more than one word; put each token on its own line, and # before a comment"
            ));
        }
    }
    Ok(tokens)
}
