//! A pattern as an automaton: a list of steps, in which each part of the pattern has a range of its own.
//!
//! A part is entered at the start of its range and left at the end, so any part, or any run of neighbouring parts, can be tried
//! by itself. That is how a match is divided among groups.

use std::ops::Range;

use super::invalid;
use super::parse::{Anchor, Class, Node};
use crate::{Result, work};

const STEPS_MAX: usize = 100_000;
const PART_NANOSECONDS: usize = 50;

pub enum Step {
    Character(Class),
    Anchor(Anchor),
    /// Tries the steps from the next one up to `end` without consuming anything, and goes on from `end`.
    Look {
        is_behind: bool,
        is_negated: bool,
        end: usize,
    },
    /// Goes on both at the next step and at this one.
    Fork(usize),
    Jump(usize),
}

pub struct Part {
    pub steps: Range<usize>,
    /// Whether it takes the shortest text that it can, or the longest. None if it has no choice.
    pub prefers_short: Option<bool>,
    pub shape: Shape,
}

/// The way to the groups inside a part.
pub enum Shape {
    NoGroups,
    Group(usize, Box<Part>),
    Sequence(Vec<Part>),
    Choice(Vec<Part>),
    /// Any number of turns of this part, or none, up to a limit. Groups keep what they matched in the last.
    Turns(Box<Part>, Option<u32>),
}

pub fn compile(node: &Node, steps: &mut Vec<Step>) -> Result<Part> {
    work::charge(PART_NANOSECONDS)?;
    let start = steps.len();
    if start > STEPS_MAX {
        return Err(invalid("regular expression is too complex"));
    }
    let (prefers_short, shape) = match node {
        Node::Character(class) => single(Step::Character(class.clone()), steps),
        Node::Anchor(anchor) => single(Step::Anchor(*anchor), steps),
        &Node::Look { is_behind, is_negated, ref inner } => {
            steps.push(Step::Jump(start));
            let end = compile(inner, steps)?.steps.end;
            steps[start] = Step::Look { is_behind, is_negated, end };
            (None, Shape::NoGroups)
        }
        Node::Group(None, inner) => return compile(inner, steps),
        Node::Group(Some(number), inner) => {
            let inner = compile(inner, steps)?;
            (inner.prefers_short, Shape::Group(*number, Box::new(inner)))
        }
        Node::Sequence(items) => {
            let parts = items.iter().map(|item| compile(item, steps)).collect::<Result<Vec<_>>>()?;
            (parts.iter().find_map(|part| part.prefers_short), unless_plain(parts, Shape::Sequence))
        }
        Node::Choice(branches) => (Some(false), unless_plain(choice(branches, steps)?, Shape::Choice)),
        &Node::Repeat { ref inner, min, max, prefers_short } => repeat(inner, min, max, prefers_short, steps)?,
    };
    Ok(Part { steps: start..steps.len(), prefers_short, shape })
}

fn single(step: Step, steps: &mut Vec<Step>) -> (Option<bool>, Shape) {
    steps.push(step);
    (None, Shape::NoGroups)
}

fn choice(branches: &[Node], steps: &mut Vec<Step>) -> Result<Vec<Part>> {
    let mut parts = Vec::new();
    for (index, branch) in branches.iter().enumerate() {
        let (fork, is_last) = (steps.len(), index + 1 == branches.len());
        steps.extend((!is_last).then_some(Step::Jump(fork)));
        parts.push(compile(branch, steps)?);
        if !is_last {
            steps.push(Step::Jump(fork));
            steps[fork] = Step::Fork(steps.len());
        }
    }
    for part in &parts[..parts.len() - 1] {
        steps[part.steps.end] = Step::Jump(steps.len());
    }
    Ok(parts)
}

/// With at least one turn, `x{m,n}` is `x{m-1,n-1}x`, and only the last `x` captures.
fn repeat(
    inner: &Node,
    min: u32,
    max: Option<u32>,
    prefers_short: Option<bool>,
    steps: &mut Vec<Step>,
) -> Result<(Option<bool>, Shape)> {
    let (start, mut forks, mut turn) = (steps.len(), Vec::new(), None);
    for _ in 1..min {
        compile(inner, steps)?;
    }
    for _ in 0..max.map_or(1, |max| max - min) {
        let fork = steps.len();
        forks.push(fork);
        steps.push(Step::Jump(fork));
        turn = Some(compile(inner, steps)?);
        steps.extend(max.is_none().then_some(Step::Jump(fork)));
    }
    forks.into_iter().for_each(|fork| steps[fork] = Step::Fork(steps.len()));
    if min == 0 {
        let turn = turn.filter(Part::has_groups);
        return Ok((prefers_short, turn.map_or(Shape::NoGroups, |turn| Shape::Turns(Box::new(turn), max))));
    }
    let last = compile(inner, steps)?;
    let prefers_short = prefers_short.or(last.prefers_short);
    let earlier = Part { steps: start..last.steps.start, prefers_short, shape: Shape::NoGroups };
    Ok((prefers_short, unless_plain(vec![earlier, last], Shape::Sequence)))
}

fn unless_plain(parts: Vec<Part>, shape: fn(Vec<Part>) -> Shape) -> Shape {
    if parts.iter().any(Part::has_groups) { shape(parts) } else { Shape::NoGroups }
}

impl Part {
    pub fn has_groups(&self) -> bool {
        !matches!(self.shape, Shape::NoGroups)
    }
}
