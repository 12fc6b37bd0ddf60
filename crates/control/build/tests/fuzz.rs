//! Random Dockerfiles and ignore files. `FUZZ_ROUNDS` makes the run longer.

use forklog_build::{ContextFilter, describe_plan};
use forklog_core::ErrorKind;
use forklog_protocol::api::{ContextRule, PatternPart, PlanBuild};
use rand::prelude::*;
use rustix::process::{Resource, Rlimit, setrlimit};

/// It also caps the process, so that an input which takes too much ends the test.
fn rounds() -> u64 {
    let rounds = std::env::var("FUZZ_ROUNDS").map_or(5000, |text| text.parse().unwrap());
    for (resource, most) in [(Resource::Data, 256 << 20), (Resource::Cpu, rounds / 40)] {
        setrlimit(resource, Rlimit { current: Some(most), maximum: Some(most) }).unwrap();
    }
    rounds
}

/// Joins up to `count` of the pieces, which `|` separates.
fn text(random: &mut StdRng, pieces: &str, count: usize) -> String {
    let pieces = Vec::from_iter(pieces.split('|'));
    (0..random.random_range(1..=count)).map(|_| *pieces.choose(random).unwrap()).collect()
}

#[test]
fn any_dockerfile_is_planned_or_invalid() {
    const STARTS: &str = "FROM |FROM --platform=|ARG A=|ENV |RUN |COPY |COPY --chmod=|ADD |SHELL |\
        HEALTHCHECK --timeout=|EXPOSE |# escape=`|E|";
    const PIECES: &str = " | |a|é|\0|\\|`|\"|'|$A|${A|${A#|${A%%|${A//|${B:-|}|}|*|?|/|..|=|<<|<<-|E|\
        [|]|,|\t|\r|\n|--from=0| AS |CMD|u+x|18446744073709551615s|1000ms|linux|https://";
    let mut planned = 0;
    for seed in 0..rounds() {
        let random = &mut StdRng::seed_from_u64(seed);
        let (value, start) = (text(random, PIECES, 5), text(random, STARTS, 1));
        let end = text(random, "|\nE", 1);
        let dockerfile = format!(
            "ARG A=aé*/a\nARG B={value}\nFROM a$B\n{start}{}{end}",
            text(random, PIECES, 9)
        );
        match describe_plan(&PlanBuild { dockerfile, ..PlanBuild::default() }) {
            Ok(_) => planned += 1,
            Err(error) => assert_eq!(error.kind, ErrorKind::Invalid, "seed {seed}"),
        }
    }
    assert!(planned > rounds() / 50);
}

/// Each file repeats a few lines, or a few pieces of one line, up to the size that is allowed.
#[test]
fn no_large_file_passes_the_caps() {
    const STARTS: &str = "ARG A=|ARG B=|ENV A=|ENV B=|COPY |ADD ";
    const PIECES: &str = "a|é|$A|$A|$B|${A//a/$A}|${A##*a*b}|${B:-$A}|*|/|?|[a-é]| $A=|**/";
    for seed in 0..rounds() / 100 {
        let random = &mut StdRng::seed_from_u64(seed);
        let times = [1, 1, 8, 500, 20_000].choose(random).copied().unwrap();
        let mut line =
            |_| text(random, STARTS, 1) + &text(random, PIECES, 3).repeat(times) + " C=\n";
        let lines = String::from_iter((0..3).map(&mut line)).repeat(330 / times + 1);
        let dockerfile = format!("FROM a AS s\nENV A=aaa B=b\n{lines}");
        let dockerignore = Some(lines[..lines.floor_char_boundary(64 << 10)].into());
        if let Err(error) =
            describe_plan(&PlanBuild { dockerfile, dockerignore, ..PlanBuild::default() })
        {
            assert_eq!(error.kind, ErrorKind::Invalid, "seed {seed}");
        }
    }
}

fn matches(parts: &[PatternPart], text: &str) -> bool {
    let Some((first, rest)) = parts.split_first() else { return text.is_empty() };
    let takes = |start: &str| match (first, &Vec::from_iter(start.chars())[..]) {
        (PatternPart::OneOf(ranges), &[only]) => {
            ranges.iter().any(|it| (it[0]..it[1]).contains(&(only as u32)))
        }
        (PatternPart::OneOf(_), _) => false,
        (PatternPart::Name, _) => !start.contains('/'),
        (PatternPart::Path, _) => true,
        (PatternPart::Directories, _) => start.is_empty() || start.ends_with('/'),
    };
    let mut cuts = (0..=text.len()).filter_map(|at| text.split_at_checked(at));
    cuts.any(|(start, end)| takes(start) && matches(rest, end))
}

/// As [`ContextRule`] describes it.
fn keeps(rules: &[ContextRule], names: &[String]) -> bool {
    let (mut applied, mut is_kept) = (vec![false; rules.len()], true);
    for depth in 1..=names.len() {
        is_kept = true;
        for (rule, applies) in rules.iter().zip(&mut applied) {
            *applies |= !(rule.send && is_kept) && matches(&rule.parts, &names[..depth].join("/"));
            is_kept = if *applies { rule.send } else { is_kept };
        }
    }
    is_kept
}

#[test]
fn the_filter_agrees_with_matching_one_rule_at_a_time() {
    const PIECES: &str = "a|a|é|/|/|*|*|**|**/|?|[a-b]|[^a]|\\*|..|\n|\n|\n|\n|\n!|\n!";
    let mut answers = [0, 0];
    for seed in 0..rounds() {
        let random = &mut StdRng::seed_from_u64(seed);
        let (dockerfile, dockerignore) =
            ("FROM a\nCOPY . /".into(), Some(text(random, PIECES, 150)));
        let call = PlanBuild { dockerfile, dockerignore, ..PlanBuild::default() };
        let rules = describe_plan(&call).unwrap().context.unwrap();
        let filter = ContextFilter::new(&rules).unwrap();
        let (mut names, mut is_entered) = (Vec::new(), true);
        for _ in 0..4 {
            names.push(text(random, "a|a|b|é|*", 3));
            let (path, is_kept) = (names.join("/"), keeps(&rules, &names));
            assert_eq!(filter.keeps(path.as_bytes()), is_kept, "{path} under {call:?}");
            assert!(is_entered || !is_kept, "nothing leads to {path} under {call:?}");
            is_entered &= filter.sends(path.as_bytes(), true);
            answers[usize::from(is_kept)] += 1;
        }
    }
    assert!(answers.iter().all(|count| *count > rounds() / 2), "{answers:?}");
}
