//! The attribute that `flotilla-known-issue` exports.

use proc_macro::{Delimiter, Group, TokenStream, TokenTree};

const USAGE: &str = "expected a known issue's id, then `fails_with = \"TEXT\"`, \
    `stalls_up_to = SECONDS` or `stalls_until_healed`, and perhaps `sometimes`";

/// `#[known_issue("ID", FAILURE)]` passes if the test shows that one failure, and fails if it shows
/// any other, or none. `FAILURE` is one of these:
///
/// - `fails_with = "TEXT"`: it panics with a message that holds the text.
/// - `stalls_up_to = SECONDS`: in the simulator, writes resume after more than 5 s, but within that
///   many. The story goes on to its end, with every other check.
/// - `stalls_until_healed`: the same, for writes that resume only once the faults have ended.
///
/// With `sometimes` after that, for a bug that only some runs show, a pass is reported and tolerated.
///
/// It goes below `#[test]` or `#[tokio::test]`, on a test that returns nothing.
#[proc_macro_attribute]
pub fn known_issue(arguments: TokenStream, test: TokenStream) -> TokenStream {
    let arguments: Vec<_> = arguments.into_iter().map(|it| it.to_string()).collect();
    let words: Vec<_> = arguments.iter().map(String::as_str).filter(|it| *it != ",").collect();
    let (words, may_pass) = match words.strip_suffix(&["sometimes"]) {
        Some(words) => (words, true),
        None => (&words[..], false),
    };
    let (id, text, shows) = match words {
        [id, "fails_with", "=", text] => {
            (id, format!("Some({text})"), "{ test(); false }".to_owned())
        }
        [id, "stalls_up_to", "=", limit] => (
            id,
            "None".to_owned(),
            stalls(&format!("UpTo(::std::time::Duration::from_secs({limit}))")),
        ),
        [id, "stalls_until_healed"] => (id, "None".to_owned(), stalls("UntilHealed")),
        _ => panic!("{USAGE}"),
    };
    let mut test: Vec<_> = test.into_iter().collect();
    let body = test.pop().expect("a test has a body");

    let mut marked = code("let test = || -> ()");
    marked.extend([body]);
    marked.extend(code(&format!(
        "; ::flotilla_known_issue::run({id}, {text}, {may_pass}, || {shows});"
    )));
    test.push(TokenTree::Group(Group::new(Delimiter::Brace, marked)));
    test.into_iter().collect()
}

/// Code that runs `test` with a stall excused, and says whether it had one.
fn stalls(excuse: &str) -> String {
    format!("::flotilla_sim::ExcusedStall::{excuse}.shows_in(test)")
}

fn code(text: &str) -> TokenStream {
    text.parse().expect("the text is made of whole tokens")
}
