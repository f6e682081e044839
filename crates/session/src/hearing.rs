//! The latest [notifications](tidemark_sql::notifications) on the channels that a node's sessions listen to.
//!
//! Each is decoded once, and wakes only the listeners of its channel. A [`Listener`] is only a place in the feed. If what follows that
//! place is no longer here, it reads the feed for itself. So a listener that does not keep up costs neither memory nor time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tidemark_sql::notifications::{Heard, Numbered, Place};

const KEPT_BYTES_MAX: usize = 8 << 20;
/// What keeping a notification costs, besides its text.
const KEPT_BYTES_EACH: usize = 192;
const TAKEN_MAX: usize = 256;

#[derive(Default)]
pub struct Hearing(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    /// The number through which it has followed the feed. None while it does not.
    through: Option<u64>,
    channels: BTreeMap<String, Channel>,
    /// Those of all channels, oldest first.
    all: VecDeque<Arc<Numbered>>,
    bytes: usize,
    /// By the listeners' ids.
    rests: BTreeMap<u64, Rest>,
    ids: u64,
}

#[derive(Default)]
struct Channel {
    listeners: usize,
    /// Those that have come to rest since its last notification.
    resting: BTreeSet<u64>,
    /// All its notifications after this number are kept.
    kept_after: u64,
    kept: VecDeque<Arc<Numbered>>,
}

enum Rest {
    /// It has had all that is for it through [`Kept::through`].
    Quiet(Waker),
    /// The same through this number.
    Woken(u64),
}

pub struct Listener {
    hearing: Arc<Hearing>,
    id: u64,
    /// Each with the number after which its notifications are wanted.
    channels: BTreeMap<String, u64>,
    /// The client has had all before this.
    pub next: Place,
}

impl Hearing {
    /// The number after which the feed is to be read next, unless nobody is waiting for it.
    pub fn through(&self) -> Option<u64> {
        self.0.lock().through
    }

    /// Takes what the feed has `after` that number. Without it, each listener finds out for itself whether it has missed any.
    pub fn extend(&self, after: u64, heard: Option<Heard>) {
        let (mut kept, mut wakers) = (self.0.lock(), Vec::new());
        let Some(through) = kept.through.filter(|&through| through >= after) else { return };
        match heard {
            Some(Heard { notifications, end, .. }) => {
                for numbered in notifications.into_iter().filter(|it| it.place.number > through) {
                    kept.add(numbered, &mut wakers);
                }
                kept.through = Some(end.max(through));
            }
            None if through == after => {
                wakers.extend(kept.rests.values_mut().filter_map(|rest| rest.end(through)));
                kept.stop();
            }
            None => {}
        }
        drop(kept);
        wakers.into_iter().for_each(Waker::wake);
    }
}

impl Kept {
    fn add(&mut self, numbered: Arc<Numbered>, wakers: &mut Vec<Waker>) {
        let Some(channel) = self.channels.get_mut(&numbered.notification.channel) else { return };
        for id in std::mem::take(&mut channel.resting) {
            wakers.extend(self.rests.get_mut(&id).and_then(|rest| rest.end(numbered.place.number - 1)));
        }
        self.bytes += weight(&numbered);
        channel.kept.push_back(numbered.clone());
        self.all.push_back(numbered);
        while self.bytes > KEPT_BYTES_MAX
            && let Some(oldest) = self.all.pop_front()
        {
            self.bytes -= weight(&oldest);
            if let Some(channel) = self.channels.get_mut(&oldest.notification.channel)
                && channel.kept.pop_front_if(|first| first.place == oldest.place).is_some()
            {
                channel.kept_after = oldest.place.number;
                // The room of a past flood is given back too.
                if channel.kept.len() < channel.kept.capacity() / 4 {
                    channel.kept.shrink_to_fit();
                }
            }
        }
    }

    fn stop(&mut self) {
        (self.through, self.all, self.bytes) = Default::default();
        self.channels.values_mut().for_each(|channel| channel.kept = VecDeque::new());
    }

    fn leave(&mut self, id: u64, name: &str) {
        let Some(channel) = self.channels.get_mut(name) else { return };
        channel.listeners -= 1;
        channel.resting.remove(&id);
        if channel.listeners == 0 {
            self.channels.remove(name);
        }
    }

    /// Ends the listener's rest, and gives the place that it has come to meanwhile.
    fn rouse(&mut self, id: u64, next: Place) -> Place {
        let through = match self.rests.remove(&id) {
            Some(Rest::Quiet(_)) => self.through,
            Some(Rest::Woken(through)) => Some(through),
            None => None,
        };
        through.map_or(next, |through| next.max(Place::after(through)))
    }
}

impl Rest {
    fn end(&mut self, through: u64) -> Option<Waker> {
        let Self::Quiet(waker) = self else { return None };
        let waker = waker.clone();
        *self = Self::Woken(through);
        Some(waker)
    }
}

impl Listener {
    /// It has no channels yet, and wants nothing up to the number `start`.
    pub fn new(hearing: Arc<Hearing>, start: u64) -> Self {
        let mut kept = hearing.0.lock();
        kept.ids += 1;
        let id = kept.ids;
        drop(kept);
        Self { hearing, id, channels: BTreeMap::new(), next: Place::after(start) }
    }

    pub fn channels(&self) -> &BTreeMap<String, u64> {
        &self.channels
    }

    /// A new one's number must not be before its place.
    pub fn set_channels(&mut self, channels: BTreeMap<String, u64>) {
        let mut kept = self.hearing.0.lock();
        let (mut next, kept_after) = (kept.rouse(self.id, self.next), kept.through.unwrap_or(0));
        for (name, &after) in channels.iter().filter(|(name, _)| !self.channels.contains_key(*name)) {
            kept.channels.entry(name.clone()).or_insert(Channel { kept_after, ..Channel::default() }).listeners += 1;
            next = next.min(Place::after(after));
        }
        self.channels.keys().filter(|name| !channels.contains_key(*name)).for_each(|name| kept.leave(self.id, name));
        (self.channels, self.next) = (channels, next.max(self.next));
    }

    pub fn wants(&self, numbered: &Numbered) -> bool {
        let after = self.channels.get(&numbered.notification.channel);
        numbered.place >= self.next && after.is_some_and(|&after| after < numbered.place.number)
    }

    /// If all that it has yet to hear is kept: through which number.
    pub fn find_kept(&mut self) -> Option<u64> {
        let mut kept = self.hearing.0.lock();
        self.next = kept.rouse(self.id, self.next);
        if kept.through.is_none() {
            let start = self.next.number - 1;
            kept.through = Some(start);
            kept.channels.values_mut().for_each(|channel| channel.kept_after = start);
        }
        self.kept_through(&kept)
    }

    /// The first of those, if they are still kept.
    pub fn take_kept(&self) -> Option<Heard> {
        let kept = self.hearing.0.lock();
        let end = self.kept_through(&kept)?;
        let mut notifications = Vec::from_iter(self.unheard(&kept).flat_map(|it| it.take(TAKEN_MAX + 1)).cloned());
        drop(kept);
        notifications.sort_by_key(|it| it.place);
        let has_more = notifications.len() > TAKEN_MAX;
        notifications.truncate(TAKEN_MAX);
        Some(Heard { notifications, end: if has_more { 0 } else { end }, has_more })
    }

    /// Ready once there may be something for it.
    pub fn poll_news(&mut self, context: &Context) -> Poll<()> {
        let mut kept = self.hearing.0.lock();
        self.next = kept.rouse(self.id, self.next);
        if self.kept_through(&kept).is_none() || self.unheard(&kept).any(|mut it| it.next().is_some()) {
            return Poll::Ready(());
        }
        kept.rests.insert(self.id, Rest::Quiet(context.waker().clone()));
        for name in self.channels.keys() {
            kept.channels.get_mut(name).map(|channel| channel.resting.insert(self.id));
        }
        Poll::Pending
    }

    fn kept_through(&self, kept: &Kept) -> Option<u64> {
        let is_kept =
            |(name, &after): (&String, &u64)| kept.channels[name].kept_after <= after.max(self.next.number - 1);
        kept.through.filter(|_| self.channels.iter().all(is_kept))
    }

    /// For each of its channels.
    fn unheard<'a>(&self, kept: &'a Kept) -> impl Iterator<Item = impl Iterator<Item = &'a Arc<Numbered>>> {
        self.channels.iter().map(|(name, &after)| {
            let (all, first) = (&kept.channels[name].kept, self.next.max(Place::after(after)));
            all.range(all.partition_point(|it| it.place < first)..)
        })
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        let mut kept = self.hearing.0.lock();
        kept.rests.remove(&self.id);
        self.channels.keys().for_each(|name| kept.leave(self.id, name));
        if kept.channels.is_empty() {
            kept.stop();
        }
    }
}

fn weight(Numbered { notification, .. }: &Numbered) -> usize {
    KEPT_BYTES_EACH + notification.channel.len() + notification.payload.len()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::task::Wake;

    use tidemark_sql::notifications::Notification;

    use super::*;

    #[derive(Default)]
    struct Wakes(AtomicUsize);

    impl Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// One that is at rest, with how often it has been woken since.
    fn listen(hearing: &Arc<Hearing>, channel: &str) -> (Listener, Arc<Wakes>) {
        let (mut listener, wakes) = (Listener::new(hearing.clone(), 0), Arc::<Wakes>::default());
        listener.set_channels([(channel.to_owned(), 0)].into());
        listener.find_kept();
        assert!(listener.poll_news(&Context::from_waker(&wakes.clone().into())).is_pending());
        (listener, wakes)
    }

    fn notify(hearing: &Hearing, channel: &str, count: usize) {
        for _ in 0..count {
            let after = hearing.through().unwrap();
            let notification = Notification { process_id: 0, channel: channel.to_owned(), payload: "x".repeat(7000) };
            let numbered = Numbered { place: Place::after(after), position: Default::default(), notification };
            hearing
                .extend(after, Some(Heard { notifications: vec![numbered.into()], end: after + 1, has_more: false }));
        }
    }

    #[test]
    fn a_flood_wakes_only_its_own_listeners_once_and_leaves_no_other_behind() {
        let hearing = Arc::default();
        let [(mut flooded, flooded_wakes), (mut quiet, quiet_wakes)] = ["a", "b"].map(|it| listen(&hearing, it));
        notify(&hearing, "a", 3000);
        assert_eq!([&flooded_wakes, &quiet_wakes].map(|it| it.0.load(Ordering::Relaxed)), [1, 0]);
        assert!(hearing.0.lock().all.len() < 1200);
        assert_eq!((flooded.find_kept(), flooded.next), (None, Place::after(0)));
        notify(&hearing, "b", 1);
        notify(&hearing, "a", 3000);
        assert_eq!((quiet.find_kept(), quiet.next), (None, Place::after(3000)));
    }

    #[test]
    fn a_new_channel_is_heard_from_its_own_start_however_far_the_others_have_been_quiet() {
        let hearing = Arc::default();
        let (mut listener, _) = listen(&hearing, "a");
        notify(&hearing, "b", 9);
        listener.set_channels([("a".to_owned(), 0), ("b".to_owned(), 4)].into());
        assert_eq!((listener.find_kept(), listener.next), (None, Place::after(4)));
    }

    #[test]
    fn a_gap_in_the_feed_wakes_every_listener_where_it_was() {
        let hearing = Arc::default();
        let (mut listener, wakes) = listen(&hearing, "a");
        notify(&hearing, "b", 9);
        hearing.extend(9, None);
        assert_eq!((wakes.0.load(Ordering::Relaxed), hearing.through()), (1, None));
        assert_eq!((listener.find_kept(), listener.next), (Some(9), Place::after(9)));
    }
}
