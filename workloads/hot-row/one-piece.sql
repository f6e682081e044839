UPDATE hot SET total = total + 1, port = :port WHERE grp = 'ASIA';
