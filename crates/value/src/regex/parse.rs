//! The syntax of "advanced" regular expressions, as PostgreSQL's manual gives it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::{Options, invalid, unsupported};
use crate::{Result, work};

const DEPTH_MAX: usize = 50;
const REPETITIONS_MAX: u32 = 255;
const PATTERN_BYTES_MAX: usize = 64 << 10;
const PATTERN_BYTE_NANOSECONDS: usize = 100;

pub enum Node {
    Character(Class),
    Anchor(Anchor),
    Look {
        is_behind: bool,
        is_negated: bool,
        inner: Box<Node>,
    },
    /// With its number, unless it does not capture.
    Group(Option<usize>, Box<Node>),
    Sequence(Vec<Node>),
    Choice(Vec<Node>),
    /// `prefers_short` is None for `{m}`, which leaves that to `inner`.
    Repeat {
        inner: Box<Node>,
        min: u32,
        max: Option<u32>,
        prefers_short: Option<bool>,
    },
}

#[derive(Clone)]
pub struct Class {
    pub ranges: Arc<[RangeInclusive<char>]>,
    pub is_negated: bool,
    pub ignores_case: bool,
}

#[derive(Clone, Copy)]
pub enum Anchor {
    TextStart,
    TextEnd,
    LineStart,
    LineEnd,
    WordStart,
    WordEnd,
    WordEdge,
    NoWordEdge,
}

type Ranges = Vec<RangeInclusive<char>>;

/// What a backslash introduces.
enum Escape {
    Character(char),
    Class(Ranges),
    Anchor(Anchor),
}

struct Parser<'pattern> {
    rest: &'pattern str,
    options: Options,
    group_count: usize,
    depth: usize,
    /// Parentheses capture nothing inside a lookahead or a lookbehind.
    is_looking: bool,
}

/// The tree, and how many groups capture.
pub fn parse(pattern: &str, options: Options) -> Result<(Node, usize)> {
    if pattern.len() > PATTERN_BYTES_MAX {
        return Err(invalid("regular expression is too complex"));
    }
    work::charge(pattern.len() * PATTERN_BYTE_NANOSECONDS)?;
    let mut parser = Parser { rest: pattern, options, group_count: 0, depth: 0, is_looking: false };
    if !options.is_literal {
        parser.prefix()?;
    }
    if parser.options.is_literal {
        return Ok((Node::Sequence(parser.rest.chars().map(|one| parser.class(vec![one..=one], false)).collect()), 0));
    }
    let tree = parser.choice()?;
    if parser.rest.is_empty() { Ok((tree, parser.group_count)) } else { Err(invalid("parentheses () not balanced")) }
}

impl Parser<'_> {
    /// The options that a pattern may start with.
    fn prefix(&mut self) -> Result<()> {
        if self.eat("***=") {
            self.options.is_literal = true;
            return Ok(());
        }
        self.eat("***:");
        if let Some(rest) = self.rest.strip_prefix("(?").filter(|rest| rest.starts_with(char::is_alphabetic)) {
            let letters;
            (letters, self.rest) = rest.split_once(')').ok_or_else(|| invalid("invalid embedded option"))?;
            for letter in letters.chars() {
                self.options.apply(letter)?.then_some(()).ok_or_else(|| invalid("invalid embedded option"))?;
            }
        }
        Ok(())
    }

    fn choice(&mut self) -> Result<Node> {
        let mut branches = vec![self.sequence()?];
        while self.eat("|") {
            branches.push(self.sequence()?);
        }
        Ok(if branches.len() == 1 { branches.remove(0) } else { Node::Choice(branches) })
    }

    fn sequence(&mut self) -> Result<Node> {
        let mut items = Vec::new();
        loop {
            self.skip_comments();
            if self.rest.is_empty() || self.rest.starts_with(['|', ')']) {
                return Ok(Node::Sequence(items));
            }
            let atom = self.atom()?;
            items.push(if matches!(atom, Node::Anchor(_) | Node::Look { .. }) { atom } else { self.quantified(atom)? });
        }
    }

    fn atom(&mut self) -> Result<Node> {
        if self.starts_with_bound() || self.rest.starts_with(['*', '+', '?']) {
            return Err(invalid("quantifier operand invalid"));
        }
        let Options { anchors_lines, .. } = self.options;
        Ok(match self.take().expect("the pattern goes on") {
            '(' => self.parenthesized()?,
            '[' if self.eat("[:<:]]") => Node::Anchor(Anchor::WordStart),
            '[' if self.eat("[:>:]]") => Node::Anchor(Anchor::WordEnd),
            '[' => self.bracketed()?,
            '.' => self.class(Vec::new(), true),
            '^' => Node::Anchor(if anchors_lines { Anchor::LineStart } else { Anchor::TextStart }),
            '$' => Node::Anchor(if anchors_lines { Anchor::LineEnd } else { Anchor::TextEnd }),
            '\\' => match self.escape()? {
                Escape::Character(one) => self.class(vec![one..=one], false),
                Escape::Class(ranges) => self.class(ranges, false),
                Escape::Anchor(anchor) => Node::Anchor(anchor),
            },
            one => self.class(vec![one..=one], false),
        })
    }

    fn parenthesized(&mut self) -> Result<Node> {
        let look = ["?=", "?!", "?<=", "?<!"].into_iter().find(|start| self.eat(start));
        let captures = look.is_none() && !self.eat("?:") && !self.is_looking;
        self.group_count += usize::from(captures);
        let (number, was_looking) = (captures.then_some(self.group_count), self.is_looking);
        if self.depth == DEPTH_MAX {
            return Err(invalid("regular expression is too complex"));
        }
        (self.depth, self.is_looking) = (self.depth + 1, was_looking || look.is_some());
        let inner = Box::new(self.choice()?);
        (self.depth, self.is_looking) = (self.depth - 1, was_looking);
        match look {
            _ if !self.eat(")") => Err(invalid("parentheses () not balanced")),
            Some(start) => Ok(Node::Look { is_behind: start.contains('<'), is_negated: start.ends_with('!'), inner }),
            None => Ok(Node::Group(number, inner)),
        }
    }

    fn quantified(&mut self, atom: Node) -> Result<Node> {
        self.skip_comments();
        let (min, max, has_choice) = match () {
            () if self.eat("*") => (0, None, true),
            () if self.eat("+") => (1, None, true),
            () if self.eat("?") => (0, Some(1), true),
            () if self.starts_with_bound() => {
                let bounds;
                (bounds, self.rest) =
                    self.rest[1..].split_once('}').ok_or_else(|| invalid("braces {} not balanced"))?;
                let count = |digits: &str| digits.parse().ok().filter(|&count| count <= REPETITIONS_MAX);
                let read = match bounds.split_once(',') {
                    None => count(bounds).map(|count| (count, Some(count), false)),
                    Some((min, "")) => count(min).map(|min| (min, None, true)),
                    Some((min, max)) => count(min).zip(count(max)).map(|(min, max)| (min, Some(max), true)),
                };
                read.filter(|&(min, max, _)| max.is_none_or(|max| min <= max))
                    .ok_or_else(|| invalid("invalid repetition count(s)"))?
            }
            () => return Ok(atom),
        };
        Ok(Node::Repeat { inner: Box::new(atom), min, max, prefers_short: has_choice.then_some(self.eat("?")) })
    }

    fn bracketed(&mut self) -> Result<Node> {
        let (is_negated, mut ranges) = (self.eat("^"), Vec::new());
        while ranges.is_empty() || !self.eat("]") {
            let first = self.bracket_item()?;
            let is_range = !self.rest.starts_with("-]") && self.eat("-");
            match (first, is_range.then(|| self.bracket_item()).transpose()?) {
                (Escape::Class(more), None) => ranges.extend(more),
                (Escape::Character(one), None) => ranges.push(one..=one),
                (Escape::Character(low), Some(Escape::Character(high))) if low <= high => ranges.push(low..=high),
                (Escape::Anchor(_), _) => return Err(invalid("invalid escape \\ sequence")),
                _ => return Err(invalid("invalid character range")),
            }
        }
        Ok(self.class(ranges, is_negated))
    }

    fn bracket_item(&mut self) -> Result<Escape> {
        let unbalanced = || invalid("brackets [] not balanced");
        match self.take().ok_or_else(unbalanced)? {
            '[' if self.eat(":") => {
                let name;
                (name, self.rest) = self.rest.split_once(":]").ok_or_else(unbalanced)?;
                named_class(name).map(Escape::Class).ok_or_else(|| invalid("invalid character class"))
            }
            '[' if self.rest.starts_with(['.', '=']) => Err(unsupported("a collating element")),
            '\\' => self.escape(),
            one => Ok(Escape::Character(one)),
        }
    }

    fn escape(&mut self) -> Result<Escape> {
        let wrong = || invalid("invalid escape \\ sequence");
        let letter = self.take().ok_or_else(wrong)?;
        let code = match letter {
            'd' | 's' | 'w' | 'D' | 'S' | 'W' => {
                let name =
                    ["digit", "space", "word"].into_iter().find(|name| name.starts_with(letter.to_ascii_lowercase()));
                let ranges = name.and_then(named_class).expect("each of the letters names a class");
                return Ok(Escape::Class(if letter.is_ascii_uppercase() { complement(&ranges) } else { ranges }));
            }
            'A' => return Ok(Escape::Anchor(Anchor::TextStart)),
            'Z' => return Ok(Escape::Anchor(Anchor::TextEnd)),
            'm' => return Ok(Escape::Anchor(Anchor::WordStart)),
            'M' => return Ok(Escape::Anchor(Anchor::WordEnd)),
            'y' => return Ok(Escape::Anchor(Anchor::WordEdge)),
            'Y' => return Ok(Escape::Anchor(Anchor::NoWordEdge)),
            '1'..='9' => return Err(unsupported("a back reference")),
            '0' => self.number(8, 0..=2),
            'x' => self.number(16, 1..=255),
            'u' => self.number(16, 4..=4),
            'U' => self.number(16, 8..=8),
            'c' => self.take().map(|next| u32::from(next) & 0x1f),
            'B' => Some('\\'.into()),
            'e' => Some(0x1b),
            // These seven are the codes from 7 on.
            _ if let Some(place) = "abtnvfr".find(letter) => Some(7 + place as u32),
            _ => (!letter.is_ascii_alphanumeric()).then_some(letter.into()),
        };
        code.and_then(char::from_u32).map(Escape::Character).ok_or_else(wrong)
    }

    fn number(&mut self, radix: u32, digits: RangeInclusive<usize>) -> Option<u32> {
        let count = self.rest.chars().take(*digits.end()).take_while(|digit| digit.is_digit(radix)).count();
        let written;
        (written, self.rest) = self.rest.split_at(count);
        u32::from_str_radix(&format!("0{written}"), radix).ok().filter(|_| digits.contains(&count))
    }

    fn class(&self, mut ranges: Ranges, is_negated: bool) -> Node {
        ranges.extend((is_negated && self.options.stops_at_newline).then_some('\n'..='\n'));
        Node::Character(Class { ranges: ranges.into(), is_negated, ignores_case: self.options.ignores_case })
    }

    fn skip_comments(&mut self) {
        loop {
            if self.options.is_expanded {
                self.rest = self.rest.trim_start_matches(crate::wire::is_space);
            }
            let end = match () {
                () if self.eat("(?#") => ')',
                () if self.options.is_expanded && self.eat("#") => '\n',
                () => return,
            };
            self.rest = self.rest.split_once(end).map_or("", |(_, rest)| rest);
        }
    }

    /// A brace that no digit follows is an ordinary character.
    fn starts_with_bound(&self) -> bool {
        matches!(self.rest.as_bytes(), [b'{', b'0'..=b'9', ..])
    }

    fn eat(&mut self, wanted: &str) -> bool {
        self.rest.strip_prefix(wanted).inspect(|rest| self.rest = rest).is_some()
    }

    fn take(&mut self) -> Option<char> {
        self.rest.chars().next().inspect(|first| self.rest = &self.rest[first.len_utf8()..])
    }
}

/// Its ranges are in order.
fn named_class(name: &str) -> Option<Ranges> {
    let ends = match name {
        "alnum" => "09AZaz",
        "alpha" => "AZaz",
        "ascii" => "\0\x7f",
        "blank" => "\t\t  ",
        "cntrl" => "\0\x1f\x7f\u{9f}",
        "digit" => "09",
        "graph" => "!~",
        "lower" => "az",
        "print" => " ~",
        "punct" => "!/:@[`{~",
        "space" => "\t\r  ",
        "upper" => "AZ",
        "word" => "09AZ__az",
        "xdigit" => "09AFaf",
        _ => return None,
    };
    Some(ends.chars().step_by(2).zip(ends.chars().skip(1).step_by(2)).map(|(low, high)| low..=high).collect())
}

/// Of ranges of printable ASCII and white space, in order.
fn complement(ranges: &Ranges) -> Ranges {
    let starts = ['\0'].into_iter().chain(ranges.iter().map(|range| char::from(*range.end() as u8 + 1)));
    let ends = ranges.iter().map(|range| char::from(*range.start() as u8 - 1)).chain([char::MAX]);
    starts.zip(ends).map(|(low, high)| low..=high).collect()
}
