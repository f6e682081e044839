//! Choosing among the operators or functions of one name, by the steps of "Type Conversion" in PostgreSQL's manual.

use crate::cast::is_implicit;
use crate::{Element, Result, SqlError, Type, common_type, sqlstate};

/// A parameter's or result's declared type.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Slot {
    Is(Type),
    /// Anything, as it is.
    Any,
    NonArray,
    /// Any array, but the same for all such slots of a call.
    SameArray,
    /// Only as a result: the element of that array.
    SameElement,
    /// The type that all `CommonElement`s and the elements of all `CommonArray`s can be cast to.
    CommonElement,
    CommonArray,
    /// Any enum, but the same for all such slots of a call.
    SameEnum,
    /// Any row. If all of a call's that have a composite type have the same, the others are cast to that.
    Row,
}

pub(crate) struct Signature<T> {
    pub parameters: Vec<Slot>,
    /// Whether the last parameter may be repeated.
    pub variadic: bool,
    pub result: Slot,
    pub payload: T,
}

/// Why no signature was chosen.
pub(crate) enum Miss {
    NoneFits,
    Ambiguous,
}

impl<T> Signature<T> {
    pub fn new(parameters: &[Slot], result: Slot, payload: T) -> Self {
        Self { parameters: parameters.to_vec(), variadic: false, result, payload }
    }

    /// The types that the arguments must be cast to, and the result's.
    pub fn bind(&self, types: &[Type]) -> Result<(Vec<Type>, Type)> {
        let concrete = |slot: Slot, given: Type| match slot {
            Slot::Is(declared) => Ok(declared),
            Slot::Any | Slot::NonArray => Ok(if given == Type::Unknown { Type::Text } else { given }),
            Slot::CommonElement => self.common_element(types),
            Slot::CommonArray => self.common_element(types)?.array(),
            Slot::Row => Ok(common_type("argument", types).ok().filter(|of| of.is_row()).unwrap_or(Type::record())),
            Slot::SameArray | Slot::SameElement | Slot::SameEnum => self
                .same(types)
                .and_then(|same| if slot == Slot::SameElement { same.element() } else { Some(same) })
                .ok_or_else(|| {
                    let message = "could not determine polymorphic type because input has type unknown";
                    SqlError::new(sqlstate::DATATYPE_MISMATCH, message)
                }),
        };
        let arguments = self.pairs(types).map(|(slot, given)| concrete(slot, given)).collect::<Result<_>>()?;
        Ok((arguments, concrete(self.result, Type::Unknown)?))
    }

    /// Some lists of argument types that it accepts.
    pub fn examples(&self) -> Vec<Vec<Type>> {
        let mut examples = Vec::new();
        if self.parameters.iter().any(|slot| matches!(slot, Slot::SameEnum | Slot::Row)) {
            return examples;
        }
        for element in [Element::Text, Element::Numeric, Element::Int4] {
            let array = Type::Array(element);
            let scalar = array.element().expect("it is an array");
            for any in [scalar, array] {
                let concrete = |slot: &Slot| match *slot {
                    Slot::Is(declared) => declared,
                    Slot::Any => any,
                    Slot::NonArray | Slot::CommonElement | Slot::SameElement | Slot::SameEnum | Slot::Row => scalar,
                    Slot::SameArray | Slot::CommonArray => array,
                };
                let types: Vec<_> = self.parameters.iter().map(concrete).collect();
                let repeated = types.last().filter(|_| self.variadic).map(|&last| [&types[..], &[last; 2]].concat());
                for example in [types].into_iter().chain(repeated) {
                    if !examples.contains(&example) {
                        examples.push(example);
                    }
                }
            }
        }
        examples
    }

    fn accepts(&self, types: &[Type]) -> bool {
        let count_fits = types.len() == self.parameters.len() || self.variadic && types.len() > self.parameters.len();
        let is_array = |given: Type| given.element().is_some();
        let common_fits = || self.common_element(types).and_then(Type::array).is_ok();
        count_fits
            && self.pairs(types).all(|(slot, given)| match slot {
                _ if given == Type::Unknown => true,
                Slot::Is(declared) => is_implicit(given, declared),
                Slot::Any => true,
                Slot::NonArray | Slot::SameElement => !is_array(given),
                Slot::SameArray => is_array(given) && self.same(types) == Some(given),
                Slot::SameEnum => given.is_enum() && self.same(types) == Some(given),
                Slot::Row => given.is_row(),
                Slot::CommonElement => common_fits(),
                Slot::CommonArray => is_array(given) && common_fits(),
            })
    }

    fn same(&self, types: &[Type]) -> Option<Type> {
        let is_known =
            |&(slot, given): &(Slot, Type)| matches!(slot, Slot::SameArray | Slot::SameEnum) && given != Type::Unknown;
        self.pairs(types).find(is_known).map(|pair| pair.1)
    }

    fn common_element(&self, types: &[Type]) -> Result<Type> {
        let elements = self.pairs(types).filter_map(|(slot, given)| match slot {
            Slot::CommonElement => Some(given),
            Slot::CommonArray => given.element(),
            _ => None,
        });
        common_type("argument", &elements.collect::<Vec<_>>())
    }

    fn slot(&self, index: usize) -> Slot {
        self.parameters[index.min(self.parameters.len() - 1)]
    }

    fn pairs(&self, types: &[Type]) -> impl Iterator<Item = (Slot, Type)> {
        types.iter().enumerate().map(|(index, &given)| (self.slot(index), given))
    }
}

impl Slot {
    fn category(self) -> Option<char> {
        if let Self::Is(declared) = self { Some(declared.category()) } else { None }
    }

    fn is_preferred(self) -> bool {
        matches!(self, Self::Is(declared) if declared.is_preferred())
    }
}

/// Picks the best of `signatures` for arguments of `types`.
pub(crate) fn choose<'a, T>(signatures: &'a [Signature<T>], types: &[Type]) -> Result<&'a Signature<T>, Miss> {
    let mut candidates: Vec<_> = signatures.iter().filter(|signature| signature.accepts(types)).collect();
    if candidates.is_empty() {
        return Err(Miss::NoneFits);
    }
    let exact = |slot, given| slot == Slot::Is(given);
    keep_best(&mut candidates, types, exact);
    keep_best(&mut candidates, types, |slot, given| {
        exact(slot, given) || slot.is_preferred() && slot.category() == Some(given.category())
    });
    keep_likely_for_unknowns(&mut candidates, types);
    let mut known = types.iter().copied().filter(|&given| given != Type::Unknown);
    if let Some(only) = known.next().filter(|&first| candidates.len() > 1 && known.all(|other| other == first)) {
        candidates.retain(|candidate| candidate.accepts(&vec![only; types.len()]));
    }
    if let [chosen] = candidates[..] { Ok(chosen) } else { Err(Miss::Ambiguous) }
}

/// Keeps the candidates with the most arguments that are `good`.
fn keep_best<T>(candidates: &mut Vec<&Signature<T>>, types: &[Type], good: impl Fn(Slot, Type) -> bool) {
    let score = |candidate: &Signature<T>| candidate.pairs(types).filter(|&(slot, given)| good(slot, given)).count();
    let best = candidates.iter().map(|candidate| score(candidate)).max();
    candidates.retain(|candidate| Some(score(candidate)) == best);
}

/// An unknown is taken for text if any candidate wants text there, and otherwise for the category that all want.
fn keep_likely_for_unknowns<T>(candidates: &mut Vec<&Signature<T>>, types: &[Type]) {
    let mut likely = candidates.clone();
    for index in (0..types.len()).filter(|&index| types[index] == Type::Unknown) {
        let slots = || candidates.iter().map(|candidate| candidate.slot(index));
        let text = Some(Type::Text.category());
        let category =
            if slots().any(|slot| slot.category() == text) { text } else { candidates[0].slot(index).category() };
        if category != text && slots().any(|slot| slot.category() != category) {
            return;
        }
        let preferred = slots().any(|slot| slot.category() == category && slot.is_preferred());
        likely.retain(|each| each.slot(index).category() == category && each.slot(index).is_preferred() == preferred);
    }
    if !likely.is_empty() {
        *candidates = likely;
    }
}
