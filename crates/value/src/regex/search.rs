//! Runs an automaton on a text. Positions are byte offsets.

use std::ops::{ControlFlow, Range};

use super::Regex;
use super::parse::{Anchor, Class};
use super::program::{Part, Shape, Step};
use crate::value::check_size;
use crate::{Result, work};

const STEP_NANOSECONDS: usize = 10;
const RUN_NANOSECONDS: usize = 100;

pub struct Search<'a> {
    regex: &'a Regex,
    text: &'a str,
}

/// Which match is wanted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    Any,
    /// Of those that start earliest.
    Shortest,
    Longest,
}

/// A step that some path has reached, and where in the text that path began.
type Path = (usize, usize);

impl<'a> Search<'a> {
    pub fn new(regex: &'a Regex, text: &'a str) -> Self {
        Self { regex, text }
    }

    pub fn find(&self, from: usize, goal: Goal) -> Result<Option<Range<usize>>> {
        let mut best = None;
        self.run(self.regex.root.steps.clone(), from..self.text.len(), self.text.len(), |found| {
            // Paths that began before this match may still give an earlier one.
            let latest_start = if goal == Goal::Longest { Some(found.start) } else { found.start.checked_sub(1) };
            best = Some(found);
            latest_start.filter(|_| goal != Goal::Any).map_or(ControlFlow::Break(()), ControlFlow::Continue)
        })?;
        Ok(best)
    }

    /// Notes where the groups in `part` are, given that it matches exactly `span`.
    pub fn divide(&self, part: &Part, mut span: Range<usize>, groups: &mut [Option<Range<usize>>]) -> Result<()> {
        match &part.shape {
            Shape::NoGroups => {}
            Shape::Group(number, inner) => {
                groups[*number] = Some(span.clone());
                self.divide(inner, span, groups)?;
            }
            Shape::Choice(branches) => {
                for branch in branches {
                    if self.spans(branch.steps.clone(), span.clone())? {
                        return self.divide(branch, span, groups);
                    }
                }
            }
            Shape::Sequence(items) => {
                for item in &items[..items.iter().rposition(Part::has_groups).map_or(0, |last| last + 1)] {
                    let Some(end) = self.split(item, item.steps.end..part.steps.end, &span, span.start)? else { break };
                    self.divide(item, span.start..end, groups)?;
                    span.start = end;
                }
            }
            Shape::Turns(turn, max) => {
                if span.is_empty()
                    && (turn.prefers_short == Some(true) || !self.spans(turn.steps.clone(), span.clone())?)
                {
                    return Ok(());
                }
                for taken in 1..max.unwrap_or(u32::MAX) as usize {
                    // With a limit, each turn has its own copy of the steps, behind a fork.
                    let rest = part.steps.start + max.map_or(0, |_| taken * (1 + turn.steps.len()))..part.steps.end;
                    match self.split(turn, rest, &span, span.start + 1)? {
                        Some(end) if end < span.end => span.start = end,
                        _ => break,
                    }
                }
                self.divide(turn, span, groups)?;
            }
        }
        Ok(())
    }

    /// Where `first` would most like to end, at `earliest` or later, such that the steps `rest` match the rest of `span`.
    fn split(&self, first: &Part, rest: Range<usize>, span: &Range<usize>, earliest: usize) -> Result<Option<usize>> {
        let mut ends = Vec::new();
        check_size(span.len())?;
        self.run(first.steps.clone(), span.clone(), span.start, |found| {
            ends.extend(Some(found.end).filter(|&end| end >= earliest));
            ControlFlow::Continue(span.start)
        })?;
        if first.prefers_short != Some(true) {
            ends.reverse();
        }
        for end in ends {
            if self.spans(rest.clone(), end..span.end)? {
                return Ok(Some(end));
            }
        }
        Ok(None)
    }

    /// Whether `steps` match exactly `span`.
    fn spans(&self, steps: Range<usize>, span: Range<usize>) -> Result<bool> {
        let mut does = false;
        self.run(steps, span.clone(), span.start, |found| {
            does = found.end == span.end;
            ControlFlow::Continue(span.start)
        })?;
        Ok(does)
    }

    /// Follows every path through `steps` that lies `within` a part of the text and begins no later than `latest_start`.
    /// At each position where some get through, `on_match` is given the earliest, and returns a new `latest_start`.
    fn run(
        &self,
        steps: Range<usize>,
        within: Range<usize>,
        mut latest_start: usize,
        mut on_match: impl FnMut(Range<usize>) -> ControlFlow<(), usize>,
    ) -> Result<()> {
        work::charge(RUN_NANOSECONDS + steps.len())?;
        let mut reached_at = vec![usize::MAX; steps.len() + 1];
        let (mut paths, mut next_paths, mut stack) = (Vec::<Path>::new(), Vec::new(), Vec::new());
        let mut position = within.start;
        loop {
            let character = self.text[position..within.end].chars().next();
            paths.extend((position <= latest_start).then_some((steps.start, position)));
            let mut cost = 1;
            // They are in the order of their starts, so the first to reach a step is the one to keep.
            for (first, start) in paths.drain(..) {
                stack.extend((start <= latest_start).then_some(first));
                while let Some(step) = stack.pop() {
                    if std::mem::replace(&mut reached_at[step - steps.start], position) == position {
                        continue;
                    }
                    cost += 1;
                    match self.regex.steps.get(step).filter(|_| step < steps.end) {
                        None => match on_match(start..position) {
                            ControlFlow::Break(()) => return Ok(()),
                            ControlFlow::Continue(latest) => latest_start = latest,
                        },
                        Some(Step::Character(class)) => {
                            cost += class.ranges.len() / 4;
                            next_paths
                                .extend(character.is_some_and(|it| class.contains(it)).then_some((step + 1, start)));
                        }
                        Some(Step::Anchor(anchor)) => stack.extend(self.holds(*anchor, position).then_some(step + 1)),
                        Some(&Step::Look { is_behind, is_negated, end }) => {
                            stack.extend((self.sees(step + 1..end, is_behind, position)? != is_negated).then_some(end));
                        }
                        Some(Step::Fork(other)) => stack.extend([*other, step + 1]),
                        Some(Step::Jump(other)) => stack.push(*other),
                    }
                }
            }
            work::charge(cost * STEP_NANOSECONDS)?;
            match character {
                Some(character) if !next_paths.is_empty() || position < latest_start => {
                    position += character.len_utf8()
                }
                _ => return Ok(()),
            }
            std::mem::swap(&mut paths, &mut next_paths);
        }
    }

    /// Whether `steps` match some text that starts at `position`, or else that ends there.
    fn sees(&self, steps: Range<usize>, is_behind: bool, position: usize) -> Result<bool> {
        let has_loop = || self.regex.steps[steps.clone()].iter().any(|step| matches!(step, Step::Jump(_)));
        let within = match is_behind {
            false => position..self.text.len(),
            true if has_loop() => 0..position,
            // No step takes more than four bytes.
            true => self.text.floor_char_boundary(position.saturating_sub(4 * steps.len()))..position,
        };
        let mut sees = false;
        let mut on_match = |found: Range<usize>| {
            sees = !is_behind || found.end == position;
            if sees { ControlFlow::Break(()) } else { ControlFlow::Continue(position) }
        };
        self.run(steps.clone(), within, position, &mut on_match as &mut dyn FnMut(_) -> _)?;
        Ok(sees)
    }

    fn holds(&self, anchor: Anchor, position: usize) -> bool {
        let (before, after) = (self.text[..position].bytes().next_back(), self.text[position..].bytes().next());
        let is_word = |byte: Option<u8>| byte.is_some_and(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        match anchor {
            Anchor::TextStart => before.is_none(),
            Anchor::TextEnd => after.is_none(),
            Anchor::LineStart => matches!(before, None | Some(b'\n')),
            Anchor::LineEnd => matches!(after, None | Some(b'\n')),
            Anchor::WordStart => !is_word(before) && is_word(after),
            Anchor::WordEnd => is_word(before) && !is_word(after),
            Anchor::WordEdge => is_word(before) != is_word(after),
            Anchor::NoWordEdge => is_word(before) == is_word(after),
        }
    }
}

impl Class {
    fn contains(&self, character: char) -> bool {
        let has = |character| self.ranges.iter().any(|range| range.contains(&character));
        let is_listed = match self.ignores_case {
            true => has(character.to_ascii_lowercase()) || has(character.to_ascii_uppercase()),
            false => has(character),
        };
        is_listed != self.is_negated
    }
}
