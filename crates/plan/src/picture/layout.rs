//! Places sites so that distances on the page follow round trips, since a cluster file has no coordinates.
//!
//! This is stress majorisation (Gansner, Koren and North, 2004) from a few fixed starts, so a file always gives the
//! same picture. Sites that would crowd each other are then pushed apart.

use std::f64::consts::TAU;
use std::ops::{Add, Mul, Sub};
use std::time::Duration;

const STARTS: usize = 12;
const STEPS: usize = 200;

#[derive(Clone, Copy, Debug, Default)]
pub struct Point {
    pub x: f64,
    pub y: f64,
}

/// Points between the origin and `size`, about `gap` apart at the least.
pub fn lay_out(round_trips: &[Vec<Duration>], size: Point, gap: f64) -> Vec<Point> {
    let wanted = |one: usize, other: usize| round_trips[one][other].as_secs_f64() * 1e3 + 1.0;
    let tries = (0..STARTS).map(|start| relax(round_trips.len(), start, &wanted));
    let (mut points, _) = tries.min_by(|one, other| one.1.total_cmp(&other.1)).expect("there are starts");
    level(&mut points);
    stretch(&mut points, size);
    for _ in 0..STEPS {
        push_apart(&mut points, gap);
        stretch(&mut points, size);
    }
    points
}

impl Point {
    pub fn length(self) -> f64 {
        self.x.hypot(self.y)
    }

    pub fn unit(self) -> Self {
        if self.length() > 1e-9 { self * self.length().recip() } else { Self { x: 0.6, y: 0.8 } }
    }
}

/// Returns the points and their squared error.
fn relax(count: usize, start: usize, wanted: &impl Fn(usize, usize) -> f64) -> (Vec<Point>, f64) {
    let on_circle = |index: usize| {
        let (y, x) = (index as f64 * TAU * (0.618 + 0.071 * start as f64)).sin_cos();
        Point { x, y }
    };
    let mut points: Vec<_> = (0..count).map(on_circle).collect();
    let others = |one: usize| (0..count).filter(move |&other| other != one);
    for one in (0..count).cycle().take(if count > 1 { count * STEPS } else { 0 }) {
        let vote = |other: usize| points[other] + (points[one] - points[other]).unit() * wanted(one, other);
        points[one] = others(one).map(vote).fold(Point::default(), Add::add) * (1.0 / (count - 1) as f64);
    }
    let pairs = (0..count).flat_map(|one| (0..one).map(move |other| (one, other)));
    let stress = pairs.map(|(one, other)| ((points[one] - points[other]).length() - wanted(one, other)).powi(2)).sum();
    (points, stress)
}

/// Turns the points so that their longest extent runs across the page, and settles on one of their mirror
/// images.
fn level(points: &mut [Point]) {
    let centre = points.iter().copied().fold(Point::default(), Add::add) * (1.0 / points.len() as f64);
    points.iter_mut().for_each(|point| *point = *point - centre);
    let moment = |term: fn(&Point) -> f64| points.iter().map(term).sum::<f64>();
    let (sin, cos) = (moment(|it| 2.0 * it.x * it.y).atan2(moment(|it| it.x * it.x - it.y * it.y)) / 2.0).sin_cos();
    let turn = |it: Point| Point { x: it.x * cos + it.y * sin, y: it.y * cos - it.x * sin };
    let (first, skew) = (turn(points[0]), points.iter().map(|&point| turn(point).y.powi(3)).sum::<f64>());
    for point in points {
        let turned = turn(*point);
        *point = Point { x: turned.x * -first.x.signum(), y: turned.y * -skew.signum() };
    }
}

/// Fills the page. Points that lie on a line stay on it.
fn stretch(points: &mut [Point], size: Point) {
    let extent = |of: fn(&Point) -> f64| {
        let (low, high) = points.iter().map(of).fold((f64::MAX, f64::MIN), |ends, it| (ends.0.min(it), ends.1.max(it)));
        ((low + high) / 2.0, (high - low).max(1e-6))
    };
    let ((middle_x, width), (middle_y, height)) = (extent(|it| it.x), extent(|it| it.y));
    let scale = Point { x: size.x / width, y: (size.y / height).min(2.0 * size.x / width) };
    for point in points {
        *point = Point { x: (point.x - middle_x) * scale.x, y: (point.y - middle_y) * scale.y } + size * 0.5;
    }
}

fn push_apart(points: &mut [Point], gap: f64) {
    for one in 0..points.len() {
        for other in 0..one {
            let between = points[one] - points[other];
            let push = between.unit() * ((gap - between.length()).max(0.0) / 4.0);
            (points[one], points[other]) = (points[one] + push, points[other] - push);
        }
    }
}

impl Add for Point {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { x: self.x + other.x, y: self.y + other.y }
    }
}

impl Sub for Point {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self + other * -1.0
    }
}

impl Mul<f64> for Point {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self { x: self.x * factor, y: self.y * factor }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: Point = Point { x: 900.0, y: 500.0 };

    fn check(count: usize, round_trip_ms: impl Fn(usize, usize) -> u64) -> Vec<Point> {
        let row = |one| (0..count).map(|other| Duration::from_millis(round_trip_ms(one, other))).collect();
        let points = lay_out(&(0..count).map(row).collect::<Vec<_>>(), SIZE, 100.0);
        for (index, point) in points.iter().enumerate() {
            assert!((-1.0..901.0).contains(&point.x) && (-1.0..501.0).contains(&point.y), "{point:?}");
            assert!(points[..index].iter().all(|other| (*other - *point).length() > 90.0), "{points:?}");
        }
        points
    }

    #[test]
    fn near_sites_are_drawn_near_but_never_on_top_of_each_other() {
        let points = check(8, |one, other| if one % 2 == other % 2 { 1 } else { 150 });
        assert!(points.iter().enumerate().all(|(index, point)| (point.x < 450.0) == (index % 2 == 0)), "{points:?}");
        (1..=14).for_each(|count| drop(check(count, |_, _| 0)));
    }
}
