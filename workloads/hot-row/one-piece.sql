UPDATE hot SET total = total + 1 WHERE grp = 'ASIA';
