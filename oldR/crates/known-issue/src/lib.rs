//! Marks a test as expected to fail, since it shows a bug that is still open.
//!
//! The test asserts the promise, as it will once the bug is fixed, and still runs. The mark names
//! an entry of the README's known issues, and `scripts/known-issues.sh` checks that it is there.

use proc_macro::{Delimiter, Group, TokenStream, TokenTree};

/// `#[known_issue("Title")]` passes if the test panics, and fails once it does not.
/// `#[known_issue("Title", sometimes)]` is for a bug that only some runs show: a pass is reported
/// and tolerated.
///
/// It goes below `#[test]` or `#[tokio::test]`, on a test that returns nothing.
#[proc_macro_attribute]
pub fn known_issue(arguments: TokenStream, test: TokenStream) -> TokenStream {
    let arguments: Vec<_> = arguments.into_iter().map(|it| it.to_string()).collect();
    let (title, may_pass) = match &arguments[..] {
        [title] => (title, false),
        [title, _, flag] if flag == "sometimes" => (title, true),
        _ => panic!("expected a known issue's title, and perhaps `sometimes`"),
    };
    let mut test: Vec<_> = test.into_iter().collect();
    let body = test.pop().expect("a test has a body");

    let mut marked = code("let test = ||");
    marked.extend([body]);
    // Unlike `eprintln!`, a write is not captured by the test harness.
    marked.extend(code(&format!(
        r#";
        let passed = ::std::panic::catch_unwind(::std::panic::AssertUnwindSafe(test)).is_ok();
        if passed && !{may_pass} {{
            panic!("this test passes now: take off its mark, and the known issue {{:?}}", {title});
        }}
        let outcome = if passed {{ "did not show this time" }} else {{ "still shows" }};
        let line = format!("known issue {{outcome}}: {{}}\n", {title});
        let _ = ::std::io::Write::write_all(&mut ::std::io::stderr(), line.as_bytes());
        "#
    )));
    test.push(TokenTree::Group(Group::new(Delimiter::Brace, marked)));
    test.into_iter().collect()
}

fn code(text: &str) -> TokenStream {
    text.parse().expect("the text is made of whole tokens")
}
